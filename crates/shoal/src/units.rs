//! Lengths of time and sizes as people write them. Brokers get plain numbers, as from any Kafka client.

use bytesize::ByteSize;
use shoal_client::position::{check_separators, duration};

pub fn bytes(typed: &str) -> Result<u64, String> {
    check_separators(typed)?;
    let size = typed.trim().parse::<ByteSize>().ok().filter(|size| i64::try_from(size.0).is_ok());
    size.map(|size| size.0).ok_or("give bytes, or a size such as 10GB or 512MiB".into())
}

/// The value of a setting, in the unit that its name tells. What has no unit is left for the broker to judge.
pub fn plain(name: &str, typed: &str) -> Result<String, String> {
    let has_unit = typed.starts_with(|it: char| it.is_ascii_digit()) && typed.ends_with(char::is_alphabetic);
    match name.split('.').find(|word| matches!(*word, "ms" | "bytes")).filter(|_| has_unit) {
        Some("ms") => Ok(duration(typed)?.as_millis().to_string()),
        Some(_) => Ok(bytes(typed)?.to_string()),
        None => Ok(typed.to_owned()),
    }
}

/// Why a retention without a unit was surely meant in a larger one: it is under a second or a kilobyte, or it would be
/// whole hours if it were seconds, and is not even whole minutes as it stands.
pub fn slip_in_retention(name: &str, typed: &str) -> Option<String> {
    let (number, unit) =
        (typed.parse::<u64>().ok()?, name.trim_start_matches("log.").strip_prefix("retention.")?);
    let is_in_seconds = number.is_multiple_of(3_600) && !number.is_multiple_of(60_000);
    let (kept, exactly, example) = match unit {
        "ms" if number < 1_000 => (format!("records for {number} ms"), "ms", "d"),
        "ms" if is_in_seconds => (format!("records for only {} s", number / 1_000), "ms", "s"),
        "bytes" if number < 1_000 => (format!("{number} bytes of each partition"), "B", "GB"),
        "hours" | "minutes" if number == 0 => {
            return Some(format!("{name}=0 keeps no record. Give -1 for no limit"));
        }
        _ => return None,
    };
    let meant =
        if number == 0 { "-1 for no limit".into() } else { format!("another, as in {number}{example}") };
    Some(format!("{name}={number} keeps {kept}. Add the unit, as in {number}{exactly}, or give {meant}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_bare_retention_that_nobody_means_is_a_slip() {
        let is_slip =
            |text: &str| text.split_once('=').and_then(|it| slip_in_retention(it.0, it.1)).is_some();
        let slips = "retention.ms=7 retention.ms=0 log.retention.ms=168 retention.ms=604800 retention.ms=2592000 \
                     retention.bytes=10 log.retention.hours=0 log.retention.minutes=00";
        let meant = "retention.ms=7ms retention.ms=-1 retention.ms=1000 retention.ms=3600000 retention.ms=604800000 \
                     retention.bytes=10B log.retention.hours=7 local.retention.ms=7 delete.retention.ms=100";
        slips.split(' ').for_each(|it| assert!(is_slip(it), "{it}"));
        meant.split(' ').for_each(|it| assert!(!is_slip(it), "{it}"));
    }

    #[test]
    fn a_unit_must_fit_the_setting_and_leave_no_doubt() {
        for (name, typed, meant) in [
            ("retention.ms", "30d", Some("2592000000")),
            ("retention.ms", "30 Days", Some("2592000000")),
            ("retention.ms", "1h30m", Some("5400000")),
            ("retention.ms", "-1", Some("-1")),
            ("retention.bytes", "10GB", Some("10000000000")),
            ("rebuild.bytes.per.second", "1.5 mib", Some("1572864")),
            ("cleanup.policy", "compact", Some("compact")),
            ("retention.ms", "1h, 30min", Some("5400000")),
            ("retention.ms", "0.125s", Some("125")),
            ("retention.ms", "3,600s", None),
            ("retention.ms", "8.760h", None),
            // What begins with no digit goes to the broker as it is, and is refused there.
            ("retention.ms", "PT3,600S", Some("PT3,600S")),
            ("retention.ms", "3 600s", None),
            ("retention.bytes", "1.000GB", None),
            ("retention.bytes", "1 000GB", None),
            ("retention.ms", "6M", None),
            ("retention.ms", "6 months", None),
            ("retention.ms", "10GB", None),
            ("retention.bytes", "30d", None),
            ("retention.bytes", "1,5GB", None),
            ("retention.bytes", "99999999PB", None),
        ] {
            assert_eq!(plain(name, typed).ok().as_deref(), meant, "{name}={typed}");
        }
    }
}

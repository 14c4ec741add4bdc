//! A place in a partition, as a person names it.

use std::collections::BTreeMap;
use std::str::FromStr;

use anyhow::{Result, ensure};
use jiff::tz::TimeZone;
use jiff::{SignedDuration, Span, SpanRelativeTo, Timestamp, civil};
use kafka_protocol::messages::metadata_response::MetadataResponseTopic;
use shoal_base::Offset;

use crate::{Client, Edge};

pub const CHOICES: &str =
    "start, end, an offset, -N for the last N, a time such as 2027-01-08T05:00Z, or an age such as '2h ago'";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Position {
    Start,
    At(Offset),
    BeforeEnd(Offset),
    /// The first record whose timestamp is not earlier.
    Time(Timestamp),
}

impl FromStr for Position {
    type Err = String;

    fn from_str(typed: &str) -> Result<Self, String> {
        let typed = typed.trim();
        match (typed.to_ascii_lowercase().as_str(), typed.parse::<Offset>()) {
            ("start" | "earliest", _) => Ok(Self::Start),
            ("end" | "latest", _) => Ok(Self::BeforeEnd(0)),
            (_, Ok(number)) if typed.starts_with('+') => {
                Err(format!("a plus sign could mean a step forward; write {number} for that offset"))
            }
            (_, Ok(back)) if typed.starts_with('-') => Ok(Self::BeforeEnd(back.saturating_neg())),
            (_, Ok(offset)) => Ok(Self::At(offset)),
            (text, _) if text.ends_with("ago") => {
                let age = duration(&typed[..typed.len() - "ago".len()])?;
                Ok(Self::Time(Timestamp::now().checked_sub(age).unwrap_or(Timestamp::MIN)))
            }
            _ if typed.contains('[') && typed.parse::<Timestamp>().is_err() => {
                Err("give the zone as an offset, as in 2027-01-08T14:00+09:00".into())
            }
            _ => time(typed).map(Self::Time).map_err(|_| format!("give {CHOICES}")),
        }
    }
}

/// Refuses a number that means one thing where a comma is the decimal point, and another where it parts the thousands.
pub fn check_separators(typed: &str) -> Result<(), String> {
    let (words, is_digit) = (Vec::from_iter(typed.split_whitespace()), |it: char| it.is_ascii_digit());
    if words.windows(2).any(|pair| pair[0].ends_with(is_digit) && pair[1].starts_with(is_digit)) {
        return Err("a space between digits could mark thousands or a second number; leave it out".into());
    }
    for number in typed.split(|it: char| !it.is_ascii_digit() && !matches!(it, ',' | '.')) {
        let number = number.trim_matches(',');
        let may_part_thousands = |(whole, rest): (&str, &str)| {
            (1..=3).contains(&whole.len()) && !whole.starts_with('0') && rest.len() == 3
        };
        let sign = match number.split_once('.') {
            _ if number.contains(',') => "comma",
            Some(parts) if may_part_thousands(parts) => "point",
            _ => continue,
        };
        return Err(format!(
            "the {sign} in {number} could mark thousands or a fraction; write a whole number without it"
        ));
    }
    Ok(())
}

/// A length of time, such as `30d`.
pub fn duration(typed: &str) -> Result<SignedDuration, String> {
    let typed = typed.trim();
    if typed.split(|it: char| !it.is_alphabetic()).any(|unit| unit == "M") {
        return Err("M could mean minutes or months; write min, or count in days".into());
    }
    check_separators(typed)?;
    let span = typed.to_ascii_lowercase().parse::<Span>();
    let exact = span.and_then(|span| span.to_duration(SpanRelativeTo::days_are_24_hours()));
    exact.ok().filter(|it| !it.is_negative()).ok_or("give whole ms, s, min, h, d or w, as in 30d".into())
}

/// One without a zone is local.
fn time(typed: &str) -> Result<Timestamp, jiff::Error> {
    typed.parse().or_else(|_| TimeZone::system().to_timestamp(typed.parse::<civil::DateTime>()?))
}

/// For each of the topic's partitions that has a record of that time or later, the offset of the first.
pub async fn offsets_at(
    client: &Client,
    topic: &MetadataResponseTopic,
    time: Timestamp,
) -> Result<BTreeMap<i32, Offset>> {
    let found = client.offsets(std::slice::from_ref(topic), Edge::Time(time.as_millisecond())).await;
    let mut found = found.into_values().next().unwrap_or_default();
    ensure!(
        found.len() == topic.partitions.len(),
        "some partitions did not answer; see `shoal status`, and try again"
    );
    found.retain(|_, offset| *offset >= 0);
    Ok(found)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_age_or_a_zone_is_never_taken_for_another() {
        assert!("1,440min ago".parse::<Position>().unwrap_err().contains("comma in 1,440"));
        assert!("2027-01-08T06:00[Asia/Tokyo]".parse::<Position>().is_err());
    }

    #[test]
    fn a_sign_is_never_dropped() {
        assert!("+5".parse::<Position>().unwrap_err().contains("write 5 for that offset"));
        assert_eq!("-0".parse(), Ok(Position::BeforeEnd(0)));
    }

    #[test]
    fn a_time_may_be_typed_in_many_ways() {
        let five = Position::Time(Timestamp::from_second(1_799_384_400).unwrap());
        for typed in ["2027-01-08T05:00:00Z", " 2027-01-08t05:00z\r\n", "2027-01-08 06:00+01:00"] {
            assert_eq!(typed.parse(), Ok(five), "{typed}");
        }
        let Ok(Position::Time(then)) = "2 Hours AGO".parse() else { panic!() };
        assert_eq!(Timestamp::now().duration_since(then).as_hours(), 2);
        assert!("yesterday".parse::<Position>().is_err() && "2027-02-30".parse::<Position>().is_err());
    }
}

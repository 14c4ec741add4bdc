//! Numbers and lists as people read them.

use shoal_base::{BrokerId, PartitionId};

use crate::Image;
pub const REFUSED_AS_MIRRORED: &str =
    "This topic is mirrored from another cluster, and takes no writes until `shoal mirror promote`.";

/// "13,333".
pub fn number(n: usize) -> String {
    let mut digits = n.to_string();
    for comma in (1..digits.len()).rev().skip(2).step_by(3) {
        digits.insert(comma, ',');
    }
    digits
}

/// "1 leader", "13,333 leaders".
pub fn count(n: usize, noun: &str) -> String {
    let digits = number(n);
    match (n, noun.strip_suffix('y')) {
        (1, _) => format!("1 {noun}"),
        (_, Some(stem)) => format!("{digits} {stem}ies"),
        (_, None) => format!("{digits} {noun}s"),
    }
}

/// "broker 4", "brokers 1, 4, 7", "brokers 1, 4, 7, 10, 13, 16 and 94 more".
pub fn brokers(ids: &[BrokerId]) -> String {
    const NAMED: usize = 6;
    let named = ids.iter().take(NAMED).map(BrokerId::to_string).collect::<Vec<_>>().join(", ");
    match ids.len() {
        1 => format!("broker {named}"),
        n if n <= NAMED => format!("brokers {named}"),
        n => format!("brokers {named} and {} more", n - NAMED),
    }
}

/// "orders-7", "orders-7 and 2 more partitions".
pub fn partitions(image: &Image, ids: &[PartitionId]) -> String {
    let Some(first) = ids.first() else { return "no partition".to_owned() };
    let topic = image.topic(first.topic).map_or("a deleted topic", |topic| &topic.name);
    match ids.len() {
        1 => format!("{topic}-{}", first.index),
        n => format!("{topic}-{} and {}", first.index, count(n - 1, "more partition")),
    }
}

/// Of a topic whose minimum of in-sync replicas is all that it has. With two replicas that minimum is always two.
pub const STOPS_IN_A_RESTART: &str =
    "takes no writes while one of its replicas is down, even in a plain restart";
pub const AGAINST_STOPS_IN_A_RESTART: &str = "Give it more replicas than its min.insync.replicas, and at least three, or run `shoal maintenance start` before a restart.";

/// "8 days ahead", "40 seconds behind".
pub fn clock_error(ahead_ms: i64) -> String {
    const UNITS: [(u64, &str); 3] = [(86_400, "days"), (3600, "hours"), (60, "minutes")];
    let seconds = ahead_ms.unsigned_abs() as f64 / 1000.0;
    let (unit, name) =
        UNITS.into_iter().find(|&(unit, _)| seconds >= 2.0 * unit as f64).unwrap_or((1, "seconds"));
    let side = if ahead_ms > 0 { "ahead" } else { "behind" };
    format!("{} {name} {side}", number((seconds / unit as f64).round() as usize))
}

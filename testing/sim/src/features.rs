//! The features that must meet each other in the seeds. Each counts only by what it has left in a run's tally.

use crate::Tally;

/// Each with the entries of a tally of which any shows it.
const FEATURES: &[(&str, &[&str])] = &[
    ("transactions", &["transactions: commits of KIP-890", "transactions: commits of the older flow"]),
    ("tiers", &["tier: decisions that record an upload"]),
    ("compaction", &["clients: compacted records passed", "storage: compaction removes an aborted record"]),
    ("compaction of an internal topic", &["coordinator: loads a log that has been compacted"]),
    ("an upgrade", &["operator: raises from the version of an earlier release"]),
    ("a disaster", &["fault: more disks forget than are allowed for"]),
    ("a take-over", &["operator: take-overs"]),
    ("a forced leader", &["operator: decisions that force a leader"]),
    ("a mirrored topic", &["mirror: writes acknowledged"]),
    ("follower reads", &["clients: fetches that a follower served"]),
    ("share groups", &["shares: acknowledgements confirmed"]),
];

pub type Pair = (&'static str, &'static str);

pub fn all_pairs() -> Vec<Pair> {
    pairs(|_| true)
}

pub fn pairs_in(run: &Tally) -> Vec<Pair> {
    pairs(|sign| run.get(sign) > 0)
}

fn pairs(is_shown: impl Fn(&str) -> bool) -> Vec<Pair> {
    let shown = FEATURES.iter().filter(|(_, signs)| signs.iter().any(|sign| is_shown(sign)));
    let names = Vec::from_iter(shown.map(|&(name, _)| name));
    let with_later = |(at, &one)| names[at + 1..].iter().map(move |&other| (one, other));
    names.iter().enumerate().flat_map(with_later).collect()
}

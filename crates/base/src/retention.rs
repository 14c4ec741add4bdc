//! What a log may forget.

use std::time::Duration;

use crate::LeaderEpoch;

const FOR_EVER: Duration = Duration::from_millis(i64::MAX as u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Retention {
    /// Whether old segments are deleted once they pass `max_age` or `max_bytes`.
    pub delete: bool,
    pub max_age: Option<Duration>,
    pub max_bytes: Option<u64>,
    /// If given, a record with an old timestamp is already old when it arrives. It then stays at least this long, unless
    /// `max_age` is shorter.
    pub grace: Option<Duration>,
    /// How far a timestamp may lie in the future. One that lies further ahead counts as lying this far.
    pub timestamp_lead: Duration,
    /// Whether a record may go once a later one has the same key.
    pub compact: bool,
    /// How long a record is safe from compaction.
    pub compaction_lag: Duration,
    /// How long a record may wait for compaction, unless `compaction_lag` still protects its segment.
    pub longest_compaction_lag: Duration,
    /// A pass is worth it once so many parts in a million of the log are new.
    pub least_dirty_ppm: u32,
    /// How long a tombstone outlives the values that it replaced.
    pub tombstone_life: Duration,
    pub segment_bytes: u64,
    pub segment_age: Duration,
    /// The date of a forced promotion that left groups with records to read. Those age from then, and have no weight.
    pub renewed_unix_ms: Option<i64>,
    /// Their last epoch. It tells them apart where they share a segment, an object or a time of arrival with later ones.
    pub renewed_epoch: Option<LeaderEpoch>,
}

impl Retention {
    /// Whether it may take a record that the other still keeps.
    pub fn keeps_less_than(&self, other: &Self) -> bool {
        let limits = |it: &Self| {
            let ages = [it.max_age, it.max_age.and(it.grace)].map(|age| age.filter(|_| it.delete));
            let lags = [it.compaction_lag, it.tombstone_life].map(|lag| it.compact.then_some(lag));
            let times = ages.into_iter().chain(lags).map(|time| time.map(|it| it.as_millis()));
            times
                .chain([it.max_bytes.filter(|_| it.delete).map(u128::from)])
                .map(|it| it.unwrap_or(u128::MAX))
        };
        limits(self).zip(limits(other)).any(|(ours, theirs)| ours < theirs)
    }
}

impl Retention {
    /// The same, but no record ever gets old enough to go.
    pub fn suspended(self) -> Self {
        Self { max_age: None, max_bytes: None, compaction_lag: FOR_EVER, tombstone_life: FOR_EVER, ..self }
    }
}

impl Default for Retention {
    /// Kafka's defaults, except that an old timestamp shortens no record's stay.
    fn default() -> Self {
        const DAY: Duration = Duration::from_secs(24 * 60 * 60);
        Self {
            delete: true,
            max_age: Some(7 * DAY),
            max_bytes: None,
            grace: None,
            timestamp_lead: Duration::from_hours(1),
            compact: false,
            compaction_lag: Duration::ZERO,
            longest_compaction_lag: FOR_EVER,
            least_dirty_ppm: 500_000,
            tombstone_life: DAY,
            segment_bytes: 1 << 30,
            segment_age: 7 * DAY,
            renewed_unix_ms: None,
            renewed_epoch: None,
        }
    }
}

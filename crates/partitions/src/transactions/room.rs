//! Bounds the memory of transactions. A log remembers each that was aborted for as long as it has its records.

use std::time::Duration;

use shoal_base::{Decider, Moment};
use shoal_kafka_codec::ErrorCode;
use shoal_replication::Replicas;
use shoal_storage::Log;

use crate::Rejection;

/// Each takes 40 bytes.
const MOST_OF_A_LOG: usize = 500_000;
/// Beyond this, a log may have only an equal share.
const MOST_OF_A_BROKER: usize = 5_000_000;
const BETWEEN_COUNTS: Duration = Duration::from_secs(1);
const TOO_MANY: &str = "This partition holds too many aborted transactions. It takes new transactions again \
    once retention, compaction or deleting records has removed some.";

pub(super) struct Room {
    /// This decider's part of [`MOST_OF_A_BROKER`].
    most_in_all: usize,
    most: usize,
    count_at: Moment,
}

impl Room {
    pub fn new(decider: Decider) -> Self {
        Self { most_in_all: MOST_OF_A_BROKER / decider.count(), most: 0, count_at: Moment::START }
    }

    /// For a transaction that is to begin in this log. Those that are open may always go on.
    pub fn check(&mut self, now: Moment, log: &Log, replicas: &Replicas) -> Result<(), Rejection> {
        if self.count_at <= now {
            let sizes =
                replicas.logs().map(|(_, log)| log.transactions().aborted_count()).filter(|&it| it > 0);
            let (count, total) = sizes.fold((0, 0), |(count, total), size| (count + 1, total + size));
            let share = if total > self.most_in_all { self.most_in_all / count } else { usize::MAX };
            (self.most, self.count_at) = (share.min(MOST_OF_A_LOG), now + BETWEEN_COUNTS);
        }
        match log.transactions().aborted_count() < self.most {
            true => Ok(()),
            false => Err(Rejection::new(ErrorCode::PolicyViolation, TOO_MANY)),
        }
    }
}

//! Bounds the memory of transactions. A log remembers each that was aborted for as long as it has its records.

use std::time::Duration;

use shoal_base::Moment;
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

#[derive(Default)]
pub(super) struct Room {
    most: usize,
    count_at: Moment,
}

impl Room {
    /// For a transaction that is to begin in this log. Those that are open may always go on.
    pub fn check(&mut self, now: Moment, log: &Log, replicas: &Replicas) -> Result<(), Rejection> {
        if self.count_at <= now {
            let sizes =
                replicas.logs().map(|(_, log)| log.transactions().aborted_count()).filter(|&it| it > 0);
            let (count, total) = sizes.fold((0, 0), |(count, total), size| (count + 1, total + size));
            let share = if total > MOST_OF_A_BROKER { MOST_OF_A_BROKER / count } else { usize::MAX };
            (self.most, self.count_at) = (share.min(MOST_OF_A_LOG), now + BETWEEN_COUNTS);
        }
        match log.transactions().aborted_count() < self.most {
            true => Ok(()),
            false => Err(Rejection::new(ErrorCode::PolicyViolation, TOO_MANY)),
        }
    }
}

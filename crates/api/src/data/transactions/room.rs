//! Bounds the memory of transactions. A log remembers each that was aborted for as long as it has its records.

use std::time::Duration;

use shoal_base::Moment;
use shoal_kafka_codec::ErrorCode;
use shoal_replication::Replicas;
use shoal_storage::Log;

use crate::failure::Failure;

/// Half a million aborted transactions.
const MOST_BYTES_OF_A_LOG: u64 = 32 << 20;
/// Beyond this, a log may have only an equal share.
const MOST_BYTES_OF_A_BROKER: u64 = 256 << 20;
const BETWEEN_COUNTS: Duration = Duration::from_secs(1);
const TOO_MANY: &str = "This partition holds too many aborted transactions. It takes new transactions again \
    once retention, compaction or deleting records has removed some.";

#[derive(Default)]
pub(super) struct Room {
    most_bytes: u64,
    count_at: Moment,
}

impl Room {
    /// For a transaction that is to begin in this log. Those that are open may always go on.
    pub fn check(&mut self, now: Moment, log: &Log, replicas: &Replicas) -> Result<(), Failure> {
        if self.count_at <= now {
            let sizes = replicas.logs().map(|(_, log)| log.transactions().bytes()).filter(|&it| it > 0);
            let (count, total) = sizes.fold((0, 0), |(count, total), bytes| (count + 1, total + bytes));
            let share =
                if total > MOST_BYTES_OF_A_BROKER { MOST_BYTES_OF_A_BROKER / count } else { u64::MAX };
            (self.most_bytes, self.count_at) = (share.min(MOST_BYTES_OF_A_LOG), now + BETWEEN_COUNTS);
        }
        match log.transactions().bytes() < self.most_bytes {
            true => Ok(()),
            false => Err(Failure::new(ErrorCode::PolicyViolation, TOO_MANY)),
        }
    }
}

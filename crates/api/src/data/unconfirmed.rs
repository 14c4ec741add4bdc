//! The batches that one connection has brought, and that were not confirmed.
//!
//! A log that has forgotten a producer cannot tell whether a batch overtakes another. If its client writes to a partition over one
//! connection at a time, that connection can: whatever the client still owes, it has sent there first. So such a client need not be
//! asked to [show its earliest batch](super::gaps) by sending that again.

use std::time::Duration;

use rustc_hash::FxHashMap;
use shoal_base::{Moment, Sequence};
use shoal_partitions::OwedKey;

const MOST_NOTED: usize = 4096;
/// By then its client has read a batch's answer or left the connection, so none that follows was sent in ignorance of it.
const NOTED_FOR: Duration = Duration::from_secs(10 * 60);

#[derive(Default)]
pub(crate) struct Unconfirmed {
    /// The last to come, for each partition and producer. One that is not beyond it begins its client's retries.
    last: FxHashMap<OwedKey, (Sequence, Moment)>,
    /// Until then any batch may follow one that could not be noted.
    incomplete_until: Moment,
    next_sweep: Moment,
}

impl Unconfirmed {
    /// Takes every batch as it arrives. Returns whether it is known to follow none that is unconfirmed.
    pub fn note(&mut self, now: Moment, key: OwedKey, batch: Sequence) -> bool {
        let is_recent = |came: Moment| now - came < NOTED_FOR;
        if self.last.len() == MOST_NOTED && self.next_sweep <= now {
            self.last.retain(|_, (_, came)| is_recent(*came));
            self.next_sweep = now + NOTED_FOR;
        }
        let is_complete = self.incomplete_until <= now;
        if self.last.len() == MOST_NOTED && !self.last.contains_key(&key) {
            self.note_unknown(now);
            return is_complete;
        }
        let follows = |(last, came): (Sequence, Moment)| {
            is_recent(came) && last.epoch == batch.epoch && last.is_before(batch)
        };
        !self.last.insert(key, (batch, now)).is_some_and(follows) && is_complete
    }

    /// A batch has come that may be of any producer.
    pub fn note_unknown(&mut self, now: Moment) {
        self.incomplete_until = now + NOTED_FOR;
    }

    pub fn confirm(&mut self, key: OwedKey, batch: Sequence) {
        if self.last.get(&key).is_some_and(|(last, _)| *last == batch) {
            self.last.remove(&key);
        }
    }
}

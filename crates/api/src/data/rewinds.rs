//! What a connection of an idempotent KafkaJS has been told about sequences that it will use again.
//!
//! It takes back the sequences of a request that has failed, even if its batches were stored, and gives them to whichever send is next.
//! If that is another one, and is stored, the first comes again under a new sequence, and no broker can know it. So the other is
//! refused for a while, with an error that it retries. If the first was given up, nothing is waited for.
//!
//! A request that is refused in one partition and stored in another makes one more such send. So where a stored batch is known to
//! await its retry, the whole of any other request is refused before a leader sees it.

use std::time::Duration;

use rustc_hash::FxHashMap;
use shoal_base::{Moment, PartitionId, Sequence};
use shoal_kafka_codec::ErrorCode;
use shoal_partitions::SequenceHint;

/// KafkaJS first retries after 0.3 s. The five retries of the send that waits last at least 7.4 s.
const AWAITS_A_RETRY_FOR: Duration = Duration::from_secs(5);
/// By then every send that was under way when its sequence first failed has had its five retries.
const LOSES_COUNT_AFTER: Duration = Duration::from_secs(30);
const MOST_NOTED: usize = 4096;

#[derive(Default)]
pub(crate) struct Rewinds(FxHashMap<PartitionId, Rewind>);

/// A partition's last batch, whose request has failed.
struct Rewind {
    producer: i64,
    first: i32,
    /// When a request first failed at this sequence.
    since: Moment,
    waits_until: Moment,
    /// It was stored, and its request failed for good.
    is_abandoned: bool,
    /// Its last sequence and [first record](Told::first_record), if it was stored, and its request will be repeated.
    stored: Option<(i32, u32)>,
}

/// One batch of a request, with its answer.
#[derive(Clone, Copy)]
pub(crate) struct Told {
    pub id: PartitionId,
    pub batch: Sequence,
    /// A checksum.
    pub first_record: u32,
    pub error: Option<ErrorCode>,
}

impl Rewinds {
    fn of(&self, id: PartitionId, batch: Sequence) -> Option<&Rewind> {
        self.0.get(&id).filter(|it| (it.producer, it.first) == (batch.producer, batch.first))
    }

    /// `while_awaited` is the hint for as long as the retry of an earlier batch may come.
    pub fn hint(
        &self,
        now: Moment,
        id: PartitionId,
        batch: Sequence,
        while_awaited: Option<SequenceHint>,
    ) -> Option<SequenceHint> {
        match self.of(id, batch) {
            Some(Rewind { is_abandoned: true, .. }) => Some(SequenceHint::Abandoned),
            Some(rewind) if rewind.waits_until <= now => None,
            _ => while_awaited,
        }
    }

    /// KafkaJS subtracts a failed send's records from its sequence, whatever was stored since, and then stands there for good.
    pub fn has_lost_count(&self, now: Moment, id: PartitionId, batch: Sequence) -> bool {
        self.of(id, batch).is_some_and(|it| !it.is_abandoned && it.since + LOSES_COUNT_AFTER <= now)
    }

    /// Whether the batch would take the sequence of another, which is stored and will come again.
    pub fn overtakes(&self, now: Moment, id: PartitionId, batch: Sequence, first_record: u32) -> bool {
        let awaited = self.of(id, batch).filter(|it| now < it.waits_until).and_then(|it| it.stored);
        awaited.is_some_and(|it| it != (batch.last, first_record))
    }

    /// Takes the answer to one request, whose `errors` include those of batches that no leader has seen.
    pub fn note(
        &mut self,
        now: Moment,
        errors: impl Iterator<Item = ErrorCode>,
        batches: impl Iterator<Item = Told>,
    ) {
        let (has_failed, has_failed_for_good) =
            errors.fold((false, false), |(_, for_good), it| (true, for_good || !it.is_retriable()));
        for Told { id, batch, first_record, error } in batches {
            if !has_failed {
                self.0.remove(&id);
            } else if self.0.len() < MOST_NOTED || self.0.contains_key(&id) {
                let earlier = self.of(id, batch);
                let waits_until = match (has_failed_for_good, error.and(earlier)) {
                    (true, _) => now,
                    (false, earlier) => earlier.map_or(now + AWAITS_A_RETRY_FOR, |it| it.waits_until),
                };
                // After an error that leaves it open, the last batch may be one whose retry will come.
                let (is_abandoned, stored) = match error {
                    None => (has_failed_for_good, Some((batch.last, first_record))),
                    Some(error) => (
                        !error.is_retriable() && earlier.is_some_and(|it| it.is_abandoned),
                        earlier.and_then(|it| it.stored),
                    ),
                };
                let (Sequence { producer, first, .. }, since) = (batch, earlier.map_or(now, |it| it.since));
                self.0.insert(id, Rewind { producer, first, since, waits_until, is_abandoned, stored });
            }
        }
    }
}

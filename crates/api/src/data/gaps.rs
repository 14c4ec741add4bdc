//! A gap in a producer's sequence is called one only once it has lasted.
//!
//! Nearly every gap is made by a fault: one batch was refused, or went to a dead leader, and the next has arrived.
//! Told that this is out of order, librdkafka takes a new epoch and renumbers all that is unacknowledged, in every
//! partition, so whatever was stored but not yet confirmed is stored twice. Told to retry, it fills the gap.
//!
//! A producer that the log does not know cannot fill its gap if its earlier batches went to a deleted topic of the same
//! name, or were refused for good, or if the log has forgotten them. It may begin where it is, as in Kafka, once it has shown that it has nothing earlier to
//! send. A client retries from the earliest batch that it still owes, so it shows that by sending a refused batch again
//! with no earlier one in between. How soon it does so is of no account.
//!
//! Java renumbers its batches after one is refused for good, even those in flight, which can leave a gap that it never fills.
//! It takes a new epoch only for a gap before its earliest batch. So after such a refusal it is told of each gap at once.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_base::{Moment, PartitionId, Sequence};
use shoal_metadata::{Image, Topic};
use shoal_partitions::{Refusal, Rejection};

use crate::connections::ClientProfile;

/// A producer that retries for this long has no batch to fill the gap with.
const LASTING: Duration = Duration::from_secs(10);
/// Longer than clients wait between retries.
const FORGIVEN: Duration = Duration::from_secs(3);
/// Further gaps stay young until one of these has ended.
const MOST_TIMED: usize = 1024;

/// One connection's. The broker has one more, for forgotten producers that retry over a new connection each time.
#[derive(Default)]
pub(crate) struct Gaps {
    /// By partition and producer.
    open: BTreeMap<(PartitionId, i64), Gap>,
    next_sweep: Moment,
    /// The last producer that had a batch refused for good. A client has one at a time.
    has_lost_a_batch: Option<i64>,
}

struct Gap {
    first_refused: Moment,
    last_refused: Moment,
    /// The earliest batch that was refused.
    earliest: Sequence,
}

impl Gap {
    fn has_lasted(&self) -> bool {
        self.last_refused - self.first_refused >= LASTING
    }
}

impl Gaps {
    pub fn refuse(
        &mut self,
        now: Moment,
        image: &Image,
        id: PartitionId,
        batch: Sequence,
        in_the_log: shoal_partitions::Gap,
        client: ClientProfile,
    ) -> Rejection {
        let (key, is_forgiven) = ((id, batch.producer), |gap: &Gap| now - gap.last_refused >= FORGIVEN);
        if self.open.len() == MOST_TIMED && self.next_sweep <= now {
            self.open.retain(|_, gap| !is_forgiven(gap));
            self.next_sweep = now + FORGIVEN;
        }
        if self.open.len() < MOST_TIMED || self.open.contains_key(&key) {
            let new = || Gap { first_refused: now, last_refused: now, earliest: batch };
            let gap = self.open.entry(key).or_insert_with(new);
            if batch.epoch != gap.earliest.epoch || batch.is_before(gap.earliest) {
                *gap = new();
            }
            if is_forgiven(gap) {
                gap.first_refused = now;
            }
            gap.last_refused = now;
            let is_final = gap.has_lasted()
                || client.renumbers_after_refusal() && self.has_lost_a_batch == Some(batch.producer);
            let may_begin = in_the_log.is_producer_forgotten
                || in_the_log.is_producer_unknown && self.may_never_fill(image, id, batch);
            if is_final && !may_begin {
                return Refusal::OutOfOrderSequence.into();
            }
        }
        Rejection::YOUNG_GAP
    }

    /// The producer has got a batch in, so any gap that follows is a new one.
    pub fn close(&mut self, id: PartitionId, batch: Sequence) {
        self.open.remove(&(id, batch.producer));
    }

    /// The topic will never take this batch. Some clients then go on with the next sequence.
    pub fn note_unfit(&mut self, id: PartitionId, batch: Sequence) {
        self.close(id, batch);
        self.has_lost_a_batch = Some(batch.producer);
    }

    /// Whether the client has shown that it has no earlier batch to send.
    pub fn is_earliest(&mut self, id: PartitionId, batch: Sequence) -> bool {
        let Some(&Gap { earliest, .. }) = self.open.get(&(id, batch.producer)) else { return false };
        // It has an earlier batch to send, even if that is now refused for some other reason.
        if batch.is_before(earliest) {
            self.close(id, batch);
        }
        (earliest.epoch, earliest.first) == (batch.epoch, batch.first)
    }

    /// The same, for batches that came over several connections. Those can overtake each other, so it must have lasted.
    pub fn has_long_been_earliest(&mut self, now: Moment, id: PartitionId, batch: Sequence) -> bool {
        self.is_earliest(id, batch) && now - self.open[&(id, batch.producer)].first_refused >= FORGIVEN
    }

    /// Whether there is a reason why a log that does not know the producer might never get its earlier batches.
    pub fn may_never_fill(&self, image: &Image, id: PartitionId, batch: Sequence) -> bool {
        let has_a_namesake = |topic: &Topic| image.deleted_names().may_have_been_used(&topic.name);
        // The refusal may have been another leader's, or over another connection.
        let has_lasted = self.open.get(&(id, batch.producer)).is_some_and(Gap::has_lasted);
        has_lasted
            || self.has_lost_a_batch == Some(batch.producer)
            || image.topic(id.topic).is_some_and(has_a_namesake)
    }
}

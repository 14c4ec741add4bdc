//! A gap in a producer's sequence is called one only once it has lasted.
//!
//! Nearly every gap is made by a fault: one batch was refused, or went to a dead leader, and the next has arrived.
//! Told that this is out of order, librdkafka takes a new epoch and renumbers all that is unacknowledged, in every
//! partition, so whatever was stored but not yet confirmed is stored twice. Told to retry, it fills the gap.
//!
//! A producer that has outlived its topic cannot fill its gap, since its earlier batches went to the topic that had the
//! name before. It may begin where it is, as in Kafka, once it has shown that it has nothing earlier to send.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_base::{Moment, PartitionId, Sequence};
use shoal_replication::{Refusal, Replicas};

use crate::failure::Failure;

/// On the wire, this is all that tells a young gap from an overload, which often causes one.
pub const GAP_MESSAGE: &str = "An earlier batch is missing. Send that again first.";
/// A producer that retries for this long has no batch to fill the gap with.
const LASTING: Duration = Duration::from_secs(10);
/// The same, of one that may have outlived its topic, and can have left no batch with an earlier leader.
const LASTING_AT_A_FIRST_LEADER: Duration = Duration::from_secs(2);
/// If it can have, it waits 30 s for that leader's answer before it sends the batch again.
const LASTING_AT_A_LATER_LEADER: Duration = Duration::from_secs(40);
/// Longer than clients wait between retries.
const FORGIVEN: Duration = Duration::from_secs(3);
/// Further gaps stay young until one of these has ended.
const MOST_TIMED: usize = 256;

/// One connection's open gaps, by partition and producer.
#[derive(Default)]
pub(crate) struct Gaps(BTreeMap<(PartitionId, i64), Gap>);

struct Gap {
    first_refused: Moment,
    last_refused: Moment,
    /// The earliest batch that was refused.
    earliest: Sequence,
}

impl Gaps {
    pub fn refuse(&mut self, now: Moment, replicas: &Replicas, id: PartitionId, batch: Sequence) -> Failure {
        self.0.retain(|_, gap| now - gap.last_refused < FORGIVEN);
        let key = (id, batch.producer);
        if self.0.len() < MOST_TIMED || self.0.contains_key(&key) {
            let new = || Gap { first_refused: now, last_refused: now, earliest: batch };
            let gap = self.0.entry(key).or_insert_with(new);
            if batch.epoch != gap.earliest.epoch || batch.first < gap.earliest.first {
                *gap = new();
            }
            gap.last_refused = now;
            if now - gap.first_refused >= LASTING && patience_with_survivor(replicas, id, batch).is_none() {
                return Refusal::OutOfOrderSequence.into();
            }
        }
        Failure::overloaded(GAP_MESSAGE)
    }

    /// The producer has got a batch in, so any gap that follows is a new one.
    pub fn close(&mut self, id: PartitionId, batch: Sequence) {
        self.0.remove(&(id, batch.producer));
    }

    /// Whether the batch is to be its producer's first in this log, whatever its sequence.
    pub fn lets_begin(&mut self, now: Moment, replicas: &Replicas, id: PartitionId, batch: Sequence) -> bool {
        // It has an earlier batch to send, even if that is now refused for some other reason.
        if self.0.get(&(id, batch.producer)).is_some_and(|gap| batch.first < gap.earliest.first) {
            self.close(id, batch);
        }
        self.0.get(&(id, batch.producer)).is_some_and(|gap| {
            (gap.earliest.epoch, gap.earliest.first) == (batch.epoch, batch.first)
                && now - gap.last_refused < FORGIVEN
                && patience_with_survivor(replicas, id, batch).is_some_and(|it| now - gap.first_refused >= it)
        })
    }
}

/// `None` unless the producer's earlier batches may have gone to a deleted topic of the same name.
fn patience_with_survivor(replicas: &Replicas, id: PartitionId, batch: Sequence) -> Option<Duration> {
    let (image, leading) = (replicas.image(), replicas.leading(id).ok()?);
    let may_have_survived = !leading.log.knows_producer(batch.producer)
        && image.deleted_names().was_used(&image.topic(id.topic)?.name);
    let is_first = leading.epoch == image.first_epochs.of(id.topic);
    let patience = if is_first { LASTING_AT_A_FIRST_LEADER } else { LASTING_AT_A_LATER_LEADER };
    may_have_survived.then_some(patience)
}

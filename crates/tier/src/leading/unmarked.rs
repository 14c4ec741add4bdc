//! Follows the transactions that have records in a tier, and their markers behind it.
//!
//! Objects hold only records whose outcome is known, but a marker may be on the disks alone. If those are lost, the next leader
//! writes it again from the metadata. Otherwise a copy of the log would give that transaction its producer's next outcome.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use shoal_base::{Batches, Offset, ProducerEpoch};
use shoal_metadata::Unmarked;
use shoal_storage::Log;

/// Gives those at the end of an upload. `before` may be of its first offset.
pub fn after_upload(before: &Unmarked, offsets: Range<Offset>, pieces: &[Batches], log: &Log) -> Unmarked {
    let mut open = BTreeMap::new();
    if before.end == offsets.start {
        open.extend(before.outcomes.iter().map(|(it, _)| (it.id, it.epoch)));
    } else {
        // Each has a later marker. So have others, but a marker for a producer with nothing open ends nothing.
        let later = offsets.start..log.committed();
        let last = log.transactions().last_markers().iter().filter(|(_, it)| later.contains(&it.offset));
        open.extend(last.map(|(&id, it)| (id, it.epoch)));
    }
    for batch in pieces.iter().flat_map(Batches::headers) {
        match batch.transactional_producer() {
            Some(_) if batch.aborts_all() => open.clear(),
            Some(producer) if batch.is_control() => _ = open.remove(&producer.id),
            Some(producer) => _ = open.insert(producer.id, producer.epoch),
            None => {}
        }
    }
    let aborted = log.aborted_within(offsets.end - 1..offsets.end).filter(|it| it.marker >= offsets.end);
    let aborted = BTreeSet::from_iter(aborted.map(|it| it.producer));
    let outcomes = open.into_iter().map(|(id, epoch)| (ProducerEpoch { id, epoch }, !aborted.contains(&id)));
    Unmarked { end: offsets.end, outcomes: outcomes.collect() }
}

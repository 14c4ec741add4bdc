//! What a follower shows of its batches, so that its leader can tell whether it has the same.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use shoal_base::{Offset, PartitionId, Threshold, threshold};
use shoal_storage::{Fingerprint, Lookup, Store};

const SHOWN_AT_ONCE: Threshold<usize> = threshold!("replication: batches that are compared at once", 1024, 2);

/// Of the batches that lie in `from..until`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Fingerprints {
    pub from: Offset,
    pub until: Offset,
    /// In order. One that compaction has thinned is left out, since each copy does that in its own time. `None` if these
    /// offsets are damaged.
    pub batches: Option<Vec<Fingerprint>>,
}

impl Fingerprints {
    /// The first that has any of these offsets.
    pub fn first_in(&self, offsets: Range<Offset>) -> Option<Fingerprint> {
        let batches = self.batches.as_ref()?;
        batches
            .get(batches.partition_point(|it| it.end <= offsets.start))
            .copied()
            .filter(|it| it.base < offsets.end)
    }

    /// `None` while they load.
    pub fn read(store: &mut Store, id: PartitionId, from: Offset) -> Option<Self> {
        /// So much that a batch's own size hardly counts.
        const EACH: usize = 1 << 30;
        let log = store.log(id).expect("only an open log is compared");
        let (first, end) = (from.max(log.start()), log.end());
        if let kept @ [.., last] = log.evicted_fingerprints(first) {
            return Some(Self { from, until: last.end, batches: Some(kept.to_vec()) });
        }
        match store.read_with_overhead(id, first, end, (SHOWN_AT_ONCE.get() + 1) * EACH, EACH) {
            Lookup::Loading => None,
            Lookup::Damaged => {
                let until = store.log(id)?.damage().map(|it| it.end).find(|&it| it > first).unwrap_or(end);
                Some(Self { from, until, batches: None })
            }
            Lookup::Found(batches) => {
                let until = batches.last().map_or(end, |last| last.header().end_offset());
                Some(Self {
                    from,
                    until,
                    batches: Some(batches.iter().filter_map(|it| Fingerprint::of(it.header())).collect()),
                })
            }
        }
    }
}

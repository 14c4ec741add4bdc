//! Reads a backlog over many connections at once, even that of one partition.
//!
//! A broker answers one fetch of a connection at a time, and Kafka sends 100 KB for each round trip unless it is tuned. Over a
//! long link that is a few MB a second for a partition, however wide the link is. But a fetch may begin anywhere, so the
//! later ones begin where the earlier are expected to end, or a little before.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::future::join_all;
use shoal_base::Offset;

use super::Cluster;
use crate::ends::{Batches, Cursor, Density, Fetched, Limits, Outcome};

const RANGE_BYTES: usize = 512 << 10;
/// A connection that gives more bytes a second needs no help, which costs what the ranges overlap.
const FAST: f64 = 32e6;
/// A source that is nearer, and slow all the same, is busy.
const FAR_US: u64 = 4000;
/// Of what a range is expected to hold. Ranges that follow a hole are read in vain.
const STRIDE: f64 = 0.92;

impl Density {
    /// `None` unless the response that these batches came in was large, and slow.
    pub(super) fn of(fetched: &Fetched, response_bytes: usize, took: Duration) -> Option<Self> {
        if response_bytes < RANGE_BYTES / 2 || response_bytes as f64 > FAST * took.as_secs_f64() {
            return None;
        }
        let batches = &fetched.batches;
        let offsets = batches.end()? - batches.headers().next()?.base_offset();
        let largest =
            batches.headers().map(|it| it.size()).max().filter(|&largest| 8 * largest <= RANGE_BYTES)?;
        // A range begins within a batch, and ends within another.
        let stride = STRIDE * (RANGE_BYTES - largest) as f64 * offsets as f64 / batches.bytes().len() as f64;
        Some(Self { stride: stride as Offset })
    }
}

impl Cluster {
    pub(super) fn is_far(&self) -> bool {
        self.round_trip_us.load(Relaxed) >= FAR_US
    }

    /// The partitions with the largest backlogs get connections in proportion to those, and the others share the rest.
    pub(super) async fn read_apart(&self, cursors: &[Cursor], limits: Limits) -> Vec<Outcome<Fetched>> {
        let (connections, backlog) =
            (limits.bytes / RANGE_BYTES, |at: usize| (cursors[at].end - cursors[at].offset).max(0) as f64);
        let total: f64 = (0..cursors.len()).map(backlog).sum();
        let share = |at| (connections as f64 * backlog(at) / total).round() as usize;
        let (apart, together): (Vec<_>, Vec<_>) = (0..cursors.len()).partition(|&at| share(at) > 0);
        let at_once = |bytes| Limits { bytes, wait: Duration::ZERO, ..limits };
        let read_one = async |&at: &usize| {
            let cursor = &cursors[at];
            let Some(Density { stride }) = cursor.density else {
                return self.fetch(&cursors[at..=at], at_once(share(at) * RANGE_BYTES)).await.remove(0);
            };
            let offsets = (cursor.offset..cursor.end).step_by(stride.max(1) as usize).take(share(at));
            let ranges = Vec::from_iter(offsets.map(|offset| Cursor { offset, ..cursor.clone() }));
            let read = join_all(ranges.chunks(1).map(|range| self.fetch(range, at_once(RANGE_BYTES)))).await;
            join(ranges.iter().map(|range| range.offset).zip(read.into_iter().flatten()))
        };
        let others = Vec::from_iter(together.iter().map(|&at| cursors[at].clone()));
        let left = connections.saturating_sub(apart.iter().map(|&at| share(at)).sum()).max(1);
        let groups = others.chunks(others.len().div_ceil(left).max(1));
        let groups = groups.map(|group| self.fetch(group, at_once(RANGE_BYTES.min(limits.bytes))));
        let (read, groups) = tokio::join!(join_all(apart.iter().map(read_one)), join_all(groups));
        let mut all = Vec::from_iter(
            apart.iter().chain(&together).zip(read.into_iter().chain(groups.into_iter().flatten())),
        );
        all.sort_by_key(|&(at, _)| at);
        all.into_iter().map(|(_, fetched)| fetched).collect()
    }
}

/// Each comes with the offset that it was read from, and so has every record from there to its end.
fn join(mut ranges: impl Iterator<Item = (Offset, Outcome<Fetched>)>) -> Outcome<Fetched> {
    let (from, first) = ranges.next().expect("there is a backlog");
    let mut joined = first?;
    let (mut end, mut parts) = (joined.batches.end().unwrap_or(from), vec![joined.batches.clone()]);
    for (from, range) in ranges {
        let Some(Fetched { mut batches, bounds, density, .. }) = range.ok().filter(|_| from <= end) else {
            break;
        };
        batches.take_while(|batch| batch.end_offset() <= end);
        // What is missing here may have been compacted away for a record as late as any that this response knew of.
        joined.bounds.end = joined.bounds.end.max(bounds.end);
        (end, joined.density) = (batches.end().unwrap_or(end), density.or(joined.density));
        parts.push(batches);
    }
    Ok(Fetched { batches: Batches::concat(&parts), ..joined })
}

#[cfg(test)]
mod tests {
    use shoal_base::{LeaderEpoch, NewBatch};

    use super::*;

    /// Each batch takes up ten offsets.
    fn joined(ranges: &[(Offset, &[Offset])]) -> Vec<Offset> {
        let read = ranges.iter().map(|&(from, bases)| {
            let batches =
                bases.iter().map(|&base| NewBatch::wrap(&[], 10, 0, None).place(base, LeaderEpoch(0)).into());
            (from, Ok(Fetched { batches: Batches::concat(&Vec::from_iter(batches)), ..Fetched::default() }))
        });
        join(read).unwrap().batches.headers().map(|it| it.base_offset()).collect()
    }

    #[test]
    fn what_overlaps_comes_once_and_nothing_comes_after_a_hole() {
        assert_eq!(joined(&[(0, &[0, 10]), (15, &[10, 20]), (30, &[30]), (31, &[30])]), [0, 10, 20, 30]);
        assert_eq!(joined(&[(0, &[0]), (11, &[10, 20]), (25, &[20, 30])]), [0]);
        assert_eq!(joined(&[(0, &[]), (10, &[10])]), [0; 0]);
        assert_eq!(joined(&[(0, &[0]), (5, &[]), (15, &[10])]), [0]);
    }

    #[test]
    fn a_gap_that_compaction_has_left_is_no_hole() {
        assert_eq!(joined(&[(0, &[0]), (10, &[70]), (20, &[70, 80])]), [0, 70, 80]);
    }
}

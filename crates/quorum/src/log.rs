//! The newest entries, in memory. Raft reads them here, and so do brokers that are a little behind.

use std::collections::VecDeque;

use bytes::Bytes;
use raft::{GetEntriesContext, RaftState, StorageError, eraftpb};
use serde::{Deserialize, Serialize};
use shoal_base::{Threshold, mark, threshold};

/// Applied entries are dropped beyond either limit. Whoever needs an older one gets a snapshot.
const KEPT_ENTRIES: Threshold<usize> = threshold!("quorum: entries in memory", 1024, 2);
const KEPT_BYTES: usize = 2 << 20;
/// In a large cluster the limit must still exceed an entry that changes every partition, at about 16 bytes each.
/// Otherwise the next entry drops that one on its way down the tree, and all who lack it are sent snapshots.
const KEPT_BYTES_PER_PARTITION: usize = 24;

/// Ordered as Raft compares the ends of logs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub term: u64,
    pub index: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    pub term: u64,
    pub data: Bytes,
}

/// Consecutive entries, and the place where they belong.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Run {
    pub after: Position,
    pub entries: Vec<Entry>,
}

impl Run {
    pub fn from_raft(after: Position, entries: &[eraftpb::Entry]) -> Self {
        let entries = entries.iter().map(|entry| Entry { term: entry.term, data: entry.data.clone() });
        Self { after, entries: entries.collect() }
    }

    pub fn to_raft(&self) -> Vec<eraftpb::Entry> {
        (self.after.index + 1..).zip(&self.entries).map(|(index, entry)| entry.to_raft(index)).collect()
    }

    pub fn end(&self) -> Position {
        let term = self.entries.last().map_or(self.after.term, |last| last.term);
        Position { term, index: self.after.index + self.entries.len() as u64 }
    }

    /// Whether a leader of `term` could hold this. raft-rs panics on some runs that none could.
    pub fn is_possible_in(&self, term: u64) -> bool {
        let terms = self.entries.iter().map(|entry| entry.term);
        [1, self.after.term].into_iter().chain(terms).chain([term]).is_sorted()
    }
}

impl Entry {
    fn to_raft(&self, index: u64) -> eraftpb::Entry {
        eraftpb::Entry { index, term: self.term, data: self.data.clone(), ..Default::default() }
    }
}

#[derive(Debug, Default)]
pub struct Log {
    /// The last entry that is no longer here.
    base: Position,
    entries: VecDeque<Entry>,
    bytes: usize,
}

impl Log {
    pub fn starting_after(base: Position) -> Self {
        Self { base, ..Self::default() }
    }

    pub fn base(&self) -> Position {
        self.base
    }

    pub fn end(&self) -> Position {
        let term = self.entries.back().map_or(self.base.term, |last| last.term);
        Position { term, index: self.base.index + self.entries.len() as u64 }
    }

    pub fn entry(&self, index: u64) -> Option<&Entry> {
        self.entries.get(usize::try_from(index.checked_sub(self.base.index + 1)?).ok()?)
    }

    pub fn position(&self, index: u64) -> Option<Position> {
        if index == self.base.index {
            return Some(self.base);
        }
        self.entry(index).map(|entry| Position { term: entry.term, index })
    }

    /// The entries in `after + 1..=through`, unless some have been dropped.
    pub fn run(&self, after: u64, through: u64) -> Option<Run> {
        let entries = (after + 1..=through).map(|index| self.entry(index).cloned());
        Some(Run { after: self.position(after)?, entries: entries.collect::<Option<_>>()? })
    }

    /// Replaces whatever follows `run.after`.
    pub fn splice(&mut self, run: Run) {
        assert_eq!(self.position(run.after.index), Some(run.after));
        let kept = (run.after.index - self.base.index) as usize;
        self.bytes -= self.entries.drain(kept..).map(|entry| entry.data.len()).sum::<usize>();
        self.bytes += run.entries.iter().map(|entry| entry.data.len()).sum::<usize>();
        self.entries.extend(run.entries);
    }

    /// The newest applied entry stays whatever its size, because peers are about to ask for it.
    pub fn trim(&mut self, applied: u64, partitions: usize) {
        let kept_bytes = KEPT_BYTES.max(partitions.saturating_mul(KEPT_BYTES_PER_PARTITION));
        while (self.entries.len() > KEPT_ENTRIES.get() || self.bytes > kept_bytes)
            && self.base.index + 1 < applied
        {
            mark!("quorum: an old entry leaves memory");
            let dropped = self.entries.pop_front().expect("applied entries are in the log");
            self.bytes -= dropped.data.len();
            self.base = Position { term: dropped.term, index: self.base.index + 1 };
        }
    }

    fn lack_of(&self, index: u64) -> StorageError {
        if index > self.end().index { StorageError::Unavailable } else { StorageError::Compacted }
    }
}

impl raft::Storage for Log {
    /// The term, the vote and the voters are set on the instance once it is made.
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(RaftState::default())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        let entry = |index| self.entry(index).map(|it| it.to_raft(index)).ok_or_else(|| self.lack_of(index));
        let mut entries = (low..high).map(entry).collect::<Result<Vec<_>, _>>()?;
        raft::util::limit_size(&mut entries, max_size.into());
        Ok(entries)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        Ok(self.position(index).ok_or_else(|| self.lack_of(index))?.term)
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.end().index)
    }

    /// A voter that is this far behind pulls a snapshot as any other broker does.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<eraftpb::Snapshot> {
        mark!("quorum: a voter is too far behind for appends");
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_entry_that_fences_a_rack_of_a_large_cluster_outlasts_the_next_few() {
        let entries = [3_300_000, 100, 100].map(|bytes| Entry { term: 1, data: vec![0; bytes].into() });
        let mut log = Log::default();
        log.splice(Run { after: Position::default(), entries: entries.into() });
        log.trim(3, 200_000);
        assert!(log.entry(1).is_some());
        log.trim(3, 40_000);
        assert!(log.entry(1).is_none());
    }
}

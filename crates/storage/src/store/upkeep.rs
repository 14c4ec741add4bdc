//! What goes into each round of background work: flushes, a part of a checkpoint, and files to remove.
//! Also whether the disk has the speed for more.

use std::collections::VecDeque;
use std::iter;
use std::time::Duration;

use shoal_base::{Moment, Now, PartitionId, Threshold, Version, earliest, threshold};

use super::Store;
use crate::background::{Garbage, Round};
use crate::limits::Limits;
use crate::seal::Secret;
use crate::segment::FileId;
use crate::trouble::Trouble;
use crate::wal::Lsn;

const MEASURE_DELAY: Duration = Duration::from_secs(1);
/// Freeing a file's blocks can take milliseconds, and flushes wait behind it.
const REMOVALS_A_ROUND: Threshold<usize> = threshold!("storage: removals in a round", 16, 1);

pub(super) struct Upkeep {
    /// Files that can go once the WAL is synced this far.
    garbage: VecDeque<(Lsn, Garbage)>,
    pub next_file: u64,
    /// See [`crate::Limits::with_secret_file_numbers`].
    first_file: u64,
    seal_secret: Secret,
    /// The folder bears the mark of a version that has keyed seals, so no release that lacks them opens it.
    has_keyed_seals: bool,
}

impl Upkeep {
    pub fn new(&Limits { first_file, seal_secret, .. }: &Limits) -> Self {
        Self { garbage: VecDeque::new(), next_file: 0, first_file, seal_secret, has_keyed_seals: false }
    }

    pub fn note_format(&mut self, marked: u32) {
        self.has_keyed_seals |= marked >= Version::V12.0.into();
    }

    pub fn has_garbage(&self) -> bool {
        !self.garbage.is_empty()
    }

    pub fn new_file(&mut self, partition: PartitionId) -> FileId {
        // A folder leaps only once, since the greatest of many draws would be easier to guess.
        if u32::try_from(self.next_file).is_ok() {
            self.next_file = self.next_file.max(self.first_file);
        }
        self.next_file += 1;
        let key = self.has_keyed_seals.then(|| self.seal_secret.key_for(self.next_file));
        FileId { partition, number: self.next_file, key }
    }
}

impl Store {
    pub(super) fn is_congested(&self) -> bool {
        let for_many_logs = self.most_unflushed() - self.limits.unflushed;
        let without_segment =
            (self.tails.unflushed + self.tails.flushing_weight).saturating_sub(for_many_logs);
        without_segment.max(self.wal.unsynced_weight()) > self.limits.backlog
            || self.wal.length() > self.limits.long_wal.max(self.limits.backlog) * 3 / 2
    }

    pub(super) fn upkeep_deadline(&self) -> Option<Moment> {
        // What needs a round of its own waits for the present one, whose end brings a poll.
        let rounds = earliest([self.checkpoint_deadline(), self.room.measure_at, self.bundling.deadline()]);
        earliest([self.tails.next_expiry(), rounds.filter(|_| self.background.is_caught_up())])
    }

    /// Until the WAL says that these files are useless, recovery may still need them.
    pub(super) fn remove_when_synced(&mut self, files: impl IntoIterator<Item = Garbage>) {
        self.upkeep.garbage.extend(files.into_iter().map(|file| (self.wal.written(), file)));
    }

    pub(super) fn next_round(&mut self, now: Now) -> Option<Box<Round>> {
        if self.background.is_in_flight() {
            return None;
        }
        if self.wal.has_begun() && !self.background.is_stuck() {
            self.go_on_flushing();
            self.advance_checkpoint(now.at);
            self.flush_if_crowded();
            self.advance_unbundling(now.at);
        }
        self.remove_garbage();
        let must_measure = self.room.measure_at.take_if(|at| *at <= now.at).is_some();
        if self.is_full() && !must_measure {
            self.room.measure_at.get_or_insert(now.at + MEASURE_DELAY);
        }
        let (reserve_bytes, must_grow) = self.plan_reserve();
        let mut round = self.background.poll(now.at, must_measure || must_grow || self.is_saving_logs())?;
        round.reserve_bytes = reserve_bytes;
        // Rounds grow when the disk falls behind. Pieces then gather in the page cache, into larger writes.
        round.writes_back = self.tails.flushing_weight <= self.most_unflushed() / 4;
        Some(round)
    }

    pub(super) fn finish_round(&mut self, now: Moment, mut round: Round) -> Result<(), Trouble> {
        self.room.note_free_bytes(round.free_bytes);
        self.room.reserved_bytes = round.reserve_bytes.unwrap_or(self.room.reserved_bytes);
        let took = now - round.began;
        self.bundling.load = round.bundled;
        self.review_unbundling(now, took, round.unbundling.take());
        let unneeded = Vec::from_iter(round.unneeded.drain(..).map(|bundle| Garbage::File(bundle.name())));
        self.remove_when_synced(unneeded);
        self.background.handle_done(now, round)?;
        self.tails.note_arrival(now + self.limits.linger);
        self.review_checkpoint(now, took);
        Ok(())
    }

    fn remove_garbage(&mut self) {
        let synced = self.wal.synced();
        let garbage = iter::from_fn(|| self.upkeep.garbage.pop_front_if(|(lsn, _)| *lsn <= synced));
        // On a full disk, the next round may be a while.
        let most = if self.background.is_stuck() { usize::MAX } else { REMOVALS_A_ROUND.get() };
        // Each goes ahead of the last, and a segment must outlast the making of its holes.
        let due: Vec<_> = garbage.take(most).collect();
        self.background.remove(due.into_iter().rev().map(|(_, file)| file));
    }
}

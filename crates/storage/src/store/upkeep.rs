//! What goes into each round of background work: flushes, a part of a checkpoint, and files to remove.
//! Also whether the disk has the speed for more.

use std::collections::VecDeque;
use std::iter;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use shoal_base::{Moment, Now, PartitionId, Threshold, Version, earliest, threshold};

use super::Store;
use super::common::{Common, Seat};
use crate::background::{Garbage, Round};
use crate::limits::Limits;
use crate::seal::Secret;
use crate::segment::{FileId, Slices};
use crate::trouble::Trouble;
use crate::wal::Lsn;

const MEASURE_DELAY: Duration = Duration::from_secs(1);
/// Freeing a file's blocks can take milliseconds, and flushes wait behind it.
const REMOVALS_A_ROUND: Threshold<usize> = threshold!("storage: removals in a round", 16, 1);
/// A sync of the WAL waits behind one such slice of a flush or a checkpoint. They grow to 16 times this with the [debt](Store::debt).
const SLICE: Threshold<usize> =
    threshold!("storage: bytes that a round gives the device at once", 256 << 10, 256);

pub(super) struct Upkeep {
    /// Files that can go once the WAL is synced this far.
    garbage: VecDeque<(Lsn, Garbage)>,
    common: Arc<Common>,
    /// See [`crate::Limits::with_secret_file_numbers`].
    first_file: u64,
    seal_secret: Secret,
    /// The folder bears the mark of a version that has keyed seals, so no release that lacks them opens it.
    has_keyed_seals: bool,
}

impl Upkeep {
    pub fn new(&Limits { first_file, seal_secret, .. }: &Limits, seat: &Seat) -> Self {
        let common = Arc::clone(&seat.common);
        Self { garbage: VecDeque::new(), common, first_file, seal_secret, has_keyed_seals: false }
    }

    pub fn take_over_from(&mut self, first: &mut Self, is_ours: &dyn Fn(PartitionId) -> bool) {
        let garbage = std::mem::take(&mut first.garbage).into_iter();
        (self.garbage, first.garbage) = garbage.partition(|(_, it)| it.partition().is_some_and(is_ours));
        self.has_keyed_seals = first.has_keyed_seals;
    }

    pub fn last_file(&self) -> u64 {
        self.common.last_file.load(Relaxed)
    }

    /// Later files get higher numbers.
    pub fn skip_files(&self, through: u64) {
        self.common.last_file.fetch_max(through, Relaxed);
    }

    pub fn note_format(&mut self, marked: u32) {
        self.has_keyed_seals |= marked >= Version::V12.0.into();
    }

    pub fn has_garbage(&self) -> bool {
        !self.garbage.is_empty()
    }

    pub fn new_file(&mut self, partition: PartitionId) -> FileId {
        // A folder leaps only once, since the greatest of many draws would be easier to guess.
        if u32::try_from(self.last_file()).is_ok() {
            self.skip_files(self.first_file);
        }
        let number = self.common.last_file.fetch_add(1, Relaxed) + 1;
        FileId { partition, number, key: self.has_keyed_seals.then(|| self.seal_secret.key_for(number)) }
    }
}

impl Store {
    pub(super) fn is_congested(&self) -> bool {
        self.backlog().max(self.wal.unsynced_weight()) > self.limits.backlog
            || self.wal.length() > self.longest_wal()
    }

    /// The weight that no segment holds, less what a broker with many logs keeps for their sake.
    fn backlog(&self) -> u64 {
        self.without_segment().saturating_sub(self.most_unflushed() - self.limits.unflushed)
    }

    fn longest_wal(&self) -> u64 {
        self.limits.long_wal.max(self.limits.backlog) * 3 / 2
    }

    /// How far flushes or checkpoints have fallen behind: from 0 while they keep up, to 1 where the store is congested.
    pub(super) fn debt(&self) -> f64 {
        let part = |amount: u64, usual: u64, most: u64| {
            (amount.saturating_sub(usual) as f64 / most.saturating_sub(usual).max(1) as f64).min(1.0)
        };
        let usual = self.limits.unflushed / 4 * 5 + self.wal.unsynced_weight();
        let of_wal = part(self.wal.length(), self.limits.long_wal / 16 * 17, self.longest_wal());
        part(self.backlog(), usual, self.limits.backlog).max(of_wal)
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

    /// It goes behind all else that may go by now, since holes are made in a file before it is removed.
    pub(super) fn remove_at_once(&mut self, file: Garbage) {
        let (garbage, synced) = (&mut self.upkeep.garbage, self.wal.synced());
        garbage.insert(garbage.partition_point(|(lsn, _)| *lsn <= synced), (synced, file));
    }

    pub(super) fn next_round(&mut self, now: Now) -> Option<Box<Round>> {
        if self.background.is_in_flight() {
            return None;
        }
        self.free_removed_segments();
        if self.wal.has_begun() && !self.background.is_stuck() && !self.checkpoints.awaits_border() {
            self.go_on_flushing();
            self.advance_checkpoint(now.at);
            self.flush_if_crowded();
            self.advance_unbundling(now.at);
        }
        self.remove_garbage();
        let must_measure = self.room.measure_at.take_if(|at| *at <= now.at).is_some();
        if self.seat.is_keeper() && self.is_full() && !must_measure {
            self.room.measure_at.get_or_insert(now.at + MEASURE_DELAY);
        }
        let (reserve_bytes, must_grow) = self.plan_reserve();
        let mut round = self.background.poll(now.at, must_measure || must_grow || self.is_saving_logs())?;
        self.tails.note_departure();
        round.reserve_bytes = reserve_bytes;
        // Far behind, pieces gather in the page cache, into fewer and larger writes.
        let debt = self.debt();
        round.slices =
            (debt < 0.5).then(|| Slices::of(SLICE.get() << (debt * 10.0) as u32, self.wal.status.quickest));
        Some(round)
    }

    pub(super) fn finish_round(&mut self, now: Moment, mut round: Round) -> Result<(), Trouble> {
        let took = now - round.began;
        self.bundling.load = round.bundled;
        let bundled_bytes = self.bundling.room_needed();
        self.meet(|state| {
            state.measures.note(round.free_bytes, round.reserve_bytes);
            state.measures.bundled_bytes = bundled_bytes;
        });
        self.review_unbundling(now, took, round.unbundling.take());
        let unneeded = Vec::from_iter(round.unneeded.drain(..).map(|bundle| Garbage::File(bundle.name())));
        self.remove_when_synced(unneeded);
        self.background.handle_done(now, round)?;
        self.tails.note_arrival(now + self.limits.linger);
        self.review_checkpoint(now, took);
        Ok(())
    }

    fn remove_garbage(&mut self) {
        self.release_shared_files();
        let synced = self.wal.synced();
        let garbage = iter::from_fn(|| self.upkeep.garbage.pop_front_if(|(lsn, _)| *lsn <= synced));
        // On a full disk, the next round may be a while.
        let most = if self.background.is_stuck() { usize::MAX } else { REMOVALS_A_ROUND.get() };
        // Each goes ahead of the last, and a segment must outlast the making of its holes.
        let due: Vec<_> = garbage.take(most).collect();
        self.background.remove(due.into_iter().rev().map(|(_, file)| file));
    }
}

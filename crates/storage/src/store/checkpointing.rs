//! When to take a checkpoint, and how to spread its work so that no writer notices it.

use std::collections::BTreeSet;
use std::mem;
use std::time::Duration;

use shoal_base::{Moment, Threshold, earliest, mark, threshold};

use super::Store;
use crate::background::Garbage;
use crate::checkpoint::Checkpoint;
use crate::segment::Segment;
use crate::wal::Lsn;

const LONGEST_REST: Duration = Duration::from_millis(50);
/// To save a log, or to flush it, takes a microsecond or two, and writers wait meanwhile.
const LOGS_AT_ONCE: Threshold<usize> = threshold!("storage: logs that a checkpoint takes at once", 1024, 1);
/// While the tails are flushed, others fill. So many further passes may make those fewer.
const MOST_PASSES: u32 = 4;

#[derive(Default)]
pub(super) struct Checkpoints {
    pub begun: u64,
    due: Option<Moment>,
    /// Segments that can go after the next one.
    replaced: Vec<Segment>,
    /// Removed segments whose batches are to be punched out of shared files after the next one.
    pub awaiting_holes: Vec<Segment>,
    /// The same, after the one in progress.
    holes_next: Vec<Segment>,
    /// While one is due, the weight that the tails have been brought down to so far.
    draining_to: Option<u64>,
    passes: u32,
    /// What the one in progress covers, and the segments that it frees.
    running: Option<(Lsn, Vec<Segment>)>,
    /// One that is in no hurry leaves the disk to the WAL for two thirds of the time.
    rest_until: Option<Moment>,
}

impl Checkpoints {
    /// The number of the last one that is durable.
    pub fn saved(&self) -> u64 {
        self.begun - u64::from(self.running.is_some())
    }

    /// Those that no log has any more, but recovery would.
    pub fn replaced_segments(&self) -> impl Iterator<Item = &Segment> {
        self.replaced.iter().chain(self.running.iter().flat_map(|(_, freed)| freed))
    }
}

impl Store {
    /// For segments that only a checkpoint can say are useless.
    pub(super) fn remove_after_checkpoint(&mut self, now: Moment, segments: impl Iterator<Item = Segment>) {
        self.checkpoints.replaced.extend(segments);
        self.checkpoints.due.get_or_insert(now + self.limits.checkpoint_delay);
    }

    pub(super) fn hasten_checkpoint(&mut self, by: Moment) {
        self.checkpoints.due = earliest([self.checkpoints.due, Some(by)]);
    }

    /// Gives the next round its part of a checkpoint, if one is due or running.
    pub(super) fn advance_checkpoint(&mut self, now: Moment) {
        self.checkpoints.rest_until.take_if(|until| *until <= now);
        if self.checkpoints.rest_until.is_some() {
            return;
        }
        if self.may_begin_checkpoint()
            && self.tails.planned.is_empty()
            && (self.checkpoints.draining_to.is_some() || self.is_checkpoint_due(now))
        {
            self.approach_checkpoint();
        }
        if let Some(checkpoint) = self.logs.go_on_saving(LOGS_AT_ONCE.get()) {
            self.background.fill_checkpoint(checkpoint);
        }
        if !self.logs.is_saving() {
            self.background.advance_checkpoint();
        }
    }

    /// After a round that took this long, a checkpoint rests, or has ended.
    pub(super) fn review_checkpoint(&mut self, now: Moment, took: Duration) {
        let has_steps = self.background.has_checkpoint_steps();
        let has_more = has_steps || self.checkpoints.draining_to.is_some();
        if has_more && !self.is_full() && self.wal.length() < self.limits.long_wal / 4 * 3 {
            mark!("storage: a checkpoint rests");
            self.checkpoints.rest_until.get_or_insert(now + (2 * took).min(LONGEST_REST));
        }
        if let Some((covered, freed)) = self.checkpoints.running.take_if(|_| !has_steps) {
            self.wal.finish_checkpoint(covered);
            self.note_saved_repairs(&freed);
            self.note_checkpoint_for_transfers();
            let with_holes = BTreeSet::from_iter(self.checkpoints.holes_next.iter().map(|it| it.file));
            self.background.remove(freed.iter().filter(|it| !with_holes.contains(&it.file)).map(Garbage::of));
            mem::take(&mut self.checkpoints.holes_next).into_iter().for_each(|it| self.remove_with_holes(it));
            self.sharing.replayed_from = self.sharing.open_from;
            self.sweep.touched |= !self.sharing.sizes.is_empty() || self.erasures.is_running();
        }
    }

    pub(super) fn checkpoint_deadline(&self) -> Option<Moment> {
        self.checkpoints.rest_until.or(self.checkpoints.due.filter(|_| self.may_begin_checkpoint()))
    }

    /// A backlog would be written twice, when the disk is already behind. It does end: a WAL that has
    /// grown too long holds the writers back.
    fn may_begin_checkpoint(&self) -> bool {
        self.wal.has_begun()
            && self.wal.may_be_overtaken()
            && self.checkpoints.running.is_none()
            && !self.wal.has_shared_backlog()
    }

    fn is_checkpoint_due(&mut self, now: Moment) -> bool {
        let (limits, length) = (&self.limits, self.wal.length());
        // Saving the producers should not cost far more than the WAL that it frees.
        if length >= limits.short_wal.max(self.producers.used.total() / 4) {
            self.checkpoints.due.get_or_insert(now + limits.checkpoint_delay);
        }
        // On a small disk, the WAL must leave the room to the segments.
        let long = (self.room.free_bytes / 4).clamp(limits.short_wal, limits.long_wal);
        length >= long
            || (length > 0 && self.wal.is_stuck())
            || self.should_shrink_wal()
            || self.needs_erasing_checkpoint()
            || !self.checkpoints.awaiting_holes.is_empty()
            || self.checkpoints.due.is_some_and(|at| at <= now)
    }

    /// Flushing all tails at once would keep the writers waiting, so each round takes a part.
    fn approach_checkpoint(&mut self) {
        let (unflushed, carried) = (self.most_unflushed(), self.limits.carried);
        let unsynced = self.wal.unsynced_weight();
        let synced = self.tails.unflushed.saturating_sub(unsynced);
        let target = self
            .checkpoints
            .draining_to
            .take()
            .unwrap_or(unflushed)
            .min(synced)
            .saturating_sub(unflushed / 8);
        if target > carried {
            mark!("storage: a checkpoint flushes in parts");
            self.begin_flushing_down_to(target + unsynced);
            self.checkpoints.draining_to = Some(target);
        } else if self.is_worth_another_pass(synced) {
            mark!("storage: a checkpoint flushes the tails that have filled meanwhile");
            self.begin_flushing_down_to(carried / 2 + unsynced);
            (self.checkpoints.draining_to, self.checkpoints.passes) = (Some(0), self.checkpoints.passes + 1);
        } else {
            self.checkpoints.passes = 0;
            self.flush_at_once_down_to(carried);
            self.begin_checkpoint();
        }
    }

    fn is_worth_another_pass(&self, synced: u64) -> bool {
        synced > self.limits.carried
            && self.checkpoints.passes < MOST_PASSES
            && self.wal.length() < self.limits.long_wal / 4 * 5
            && !self.is_full()
            && self.logs.values().filter(|log| log.tail.weight() > 0).nth(2 * LOGS_AT_ONCE.get()).is_some()
    }

    /// Whether the next part of a checkpoint needs a round, though that may have nothing to write.
    pub(super) fn is_saving_logs(&self) -> bool {
        self.logs.is_saving() && self.checkpoints.rest_until.is_none()
    }

    fn begin_checkpoint(&mut self) {
        let erases = self.needs_erasing_checkpoint();
        if erases {
            self.flush_cut_batches();
        }
        let checkpoints = &mut self.checkpoints;
        checkpoints.begun += 1;
        checkpoints.due = None;
        checkpoints.holes_next = mem::take(&mut checkpoints.awaiting_holes);
        checkpoints.running = Some((self.wal.written(), mem::take(&mut checkpoints.replaced)));
        self.producers.most_saved = self.producers.most_saved.max(self.producers.used.total());
        let replay_from = self.wal.begin_checkpoint();
        self.sharing.open_from = replay_from.shared_file();
        let checkpoint = Checkpoint {
            number: checkpoints.begun,
            replay_from,
            next_file: self.upkeep.next_file,
            producer_budget: self.producers.limit,
            uptime_ms: self.timekeeper.uptime_ms(),
            unerased_since_ms: self.erasures.since_ms_to_save(),
            ..Checkpoint::NONE
        };
        self.logs.begin_saving(checkpoint, self.wal.version());
        self.background.begin_checkpoint(replay_from.frames_before(), &self.memo, erases);
        if erases {
            self.wipe_with_checkpoint();
        }
        if self.should_shrink_wal() {
            let (name, size) = self.wal.shrink_other_file();
            self.background.shrink_with_checkpoint(name, size);
        } else {
            self.room.has_deleted = false;
        }
    }
}

//! When to flush tails, take checkpoints, let go of memory and remove files.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::time::Duration;
use std::{iter, mem};

use shoal_base::{Moment, Now, Offset, PartitionId, earliest};

use super::Store;
use crate::background::{Garbage, Round};
use crate::checkpoint::Checkpoint;
use crate::job::Trouble;
use crate::journal::Ticket;
use crate::limits::Limits;
use crate::log::Log;
use crate::segment::{FileId, Segment};

const MEASURE_DELAY: Duration = Duration::from_secs(1);
/// Freeing a file's blocks can take milliseconds, and flushes wait behind it.
const REMOVALS_A_ROUND: usize = 16;
const LONGEST_REST: Duration = Duration::from_millis(50);

/// Batches that one flush gave to segments.
struct Flushed {
    id: PartitionId,
    from: Offset,
    end: Offset,
    weight: u64,
}

#[derive(Default)]
pub(super) struct Upkeep {
    /// The sum of the tails' weights.
    pub unflushed: u64,
    /// On their way to segments, and not to be evicted before they arrive.
    flushing: Vec<Flushed>,
    flushing_weight: u64,
    /// Arrived, each with its expiry, oldest first.
    cached: VecDeque<(Moment, Flushed)>,
    cached_weight: u64,
    /// Files that can go once the journal is synced this far.
    garbage: VecDeque<(Ticket, Garbage)>,
    /// Segments that can go after the next checkpoint.
    replaced: Vec<Segment>,
    pub next_file: u64,
    pub checkpoints: u64,
    checkpoint_at: Option<Moment>,
    /// While a checkpoint is due, the weight that the tails have been brought down to so far.
    draining_to: Option<u64>,
    /// What the checkpoint in progress covers, and the segments that it frees.
    checkpointing: Option<(Ticket, Vec<Segment>)>,
    /// A checkpoint that is in no hurry leaves the disk to the journal for two thirds of the time.
    rest_until: Option<Moment>,
    free_bytes: u64,
    measure_at: Option<Moment>,
}

impl Upkeep {
    pub fn new_file(&mut self, partition: PartitionId) -> FileId {
        self.next_file += 1;
        FileId { partition, number: self.next_file }
    }

    /// Those that no log has any more, but recovery would.
    pub fn replaced_segments(&self) -> impl Iterator<Item = &Segment> {
        self.replaced.iter().chain(self.checkpointing.iter().flat_map(|(_, freed)| freed))
    }

    pub fn note_free_bytes(&mut self, measured: Option<u64>) {
        self.free_bytes = measured.unwrap_or(self.free_bytes);
    }
}

impl Store {
    pub(super) fn is_full(&self) -> bool {
        self.journal.is_stuck()
            || self.background.is_stuck()
            || self.upkeep.free_bytes < self.limits.reserve + 2 * self.upkeep.unflushed
    }

    pub(super) fn is_congested(&self) -> bool {
        let Upkeep { unflushed, flushing_weight, .. } = self.upkeep;
        (unflushed + flushing_weight).max(self.journal.unsynced_weight()) > self.limits.backlog
            || self.journal.length() > self.limits.long_journal.max(self.limits.backlog) * 3 / 2
    }

    pub(super) fn upkeep_deadline(&self) -> Option<Moment> {
        let Upkeep { cached, checkpoint_at, measure_at, rest_until, .. } = &self.upkeep;
        // What needs a round of its own waits for the present one, whose end brings a poll.
        let rounds =
            earliest([rest_until.or(checkpoint_at.filter(|_| self.may_begin_checkpoint())), *measure_at]);
        let expiry = cached.front().map(|&(expiry, _)| expiry);
        earliest([expiry, rounds.filter(|_| self.background.is_caught_up())])
    }

    /// Until the journal says that these files are useless, recovery may still need them.
    pub(super) fn remove_when_synced(&mut self, files: impl IntoIterator<Item = Garbage>) {
        self.upkeep.garbage.extend(files.into_iter().map(|file| (self.journal.written(), file)));
    }

    /// For segments that only a checkpoint can say are useless.
    pub(super) fn remove_after_checkpoint(&mut self, now: Moment, segments: impl Iterator<Item = Segment>) {
        self.upkeep.replaced.extend(segments);
        self.upkeep.checkpoint_at.get_or_insert(now + self.limits.checkpoint_delay);
    }

    pub(super) fn evict(&mut self, now: Moment) {
        let Upkeep { cached, cached_weight, flushing, .. } = &mut self.upkeep;
        while let Some((_, old)) =
            cached.pop_front_if(|(expiry, _)| *expiry <= now || *cached_weight > self.limits.cached)
        {
            *cached_weight -= old.weight;
            // After a truncation, the same offsets may be on their way to a segment again.
            if let Some(log) = self.logs.get_mut(&old.id) {
                let unwritten = flushing.iter().find(|flushed| flushed.id == old.id);
                log.tail.evict(unwritten.map_or(old.end, |flushed| old.end.min(flushed.from)));
            }
        }
    }

    pub(super) fn next_round(&mut self, now: Now) -> Option<Box<Round>> {
        if self.background.is_in_flight() {
            return None;
        }
        if !self.background.is_stuck() {
            self.upkeep.rest_until.take_if(|until| *until <= now.at);
            if self.upkeep.rest_until.is_none() {
                if self.may_begin_checkpoint()
                    && (self.upkeep.draining_to.is_some() || self.is_checkpoint_due(now.at))
                {
                    self.approach_checkpoint();
                }
                self.background.advance_checkpoint();
            }
            self.flush_if_crowded();
        }
        let synced = self.journal.synced();
        let garbage = iter::from_fn(|| self.upkeep.garbage.pop_front_if(|(ticket, _)| *ticket <= synced));
        // On a full disk, the next round may be a while.
        let most = if self.background.is_stuck() { usize::MAX } else { REMOVALS_A_ROUND };
        garbage.take(most).for_each(|(_, file)| self.background.remove(file));
        let must_measure = self.upkeep.measure_at.take_if(|at| *at <= now.at).is_some();
        if self.is_full() && !must_measure {
            self.upkeep.measure_at.get_or_insert(now.at + MEASURE_DELAY);
        }
        let mut round = self.background.poll(now.at, must_measure)?;
        // Rounds grow when the disk falls behind. Pieces then gather in the page cache, into larger writes.
        round.writes_back = self.upkeep.flushing_weight <= self.limits.unflushed / 4;
        Some(round)
    }

    pub(super) fn finish_round(&mut self, now: Moment, round: Round) -> Result<(), Trouble> {
        self.upkeep.note_free_bytes(round.free_bytes);
        let rest = (2 * (now - round.began)).min(LONGEST_REST);
        self.background.handle_done(now, round)?;
        let has_more = self.upkeep.draining_to.is_some() || self.background.has_checkpoint_steps();
        if has_more && !self.is_full() && self.journal.length() < self.limits.long_journal / 4 * 3 {
            self.upkeep.rest_until.get_or_insert(now + rest);
        }
        let upkeep = &mut self.upkeep;
        upkeep.cached_weight += mem::take(&mut upkeep.flushing_weight);
        upkeep.cached.extend(upkeep.flushing.drain(..).map(|flushed| (now + self.limits.linger, flushed)));
        if let Some((covered, freed)) =
            upkeep.checkpointing.take_if(|_| !self.background.has_checkpoint_steps())
        {
            self.journal.finish_checkpoint(covered);
            freed.iter().for_each(|segment| self.background.remove(Garbage::of(segment)));
            self.sharing.replayed_from = self.sharing.open_from;
            self.sweep.touched |= !self.sharing.sizes.is_empty();
        }
        Ok(())
    }

    /// Frees only an eighth at a time: the longest tails make the largest writes, in the smallest bursts.
    pub(super) fn flush_if_crowded(&mut self) {
        // What the journal has yet to write is in memory anyway, and may need no second copy.
        let unsynced = self.journal.unsynced_weight();
        if self.upkeep.unflushed > self.limits.unflushed + unsynced {
            self.flush_down_to(self.limits.unflushed / 8 * 7 + unsynced, false);
        }
    }

    fn flush_down_to(&mut self, weight: u64, all: bool) {
        let mut longest: Vec<_> =
            self.logs.iter().map(|(&id, log)| (Reverse(log.tail.weight()), id)).collect();
        longest.sort_unstable();
        for (_, id) in longest {
            if self.upkeep.unflushed <= weight {
                break;
            }
            self.flush(id, all);
        }
    }

    pub(super) fn flush(&mut self, id: PartitionId, all: bool) {
        let (upkeep, log) = (&mut self.upkeep, self.logs.get_mut(&id).expect("only open logs are flushed"));
        let flushed_end = |log: &Log| log.segments().last().map_or(log.start(), |last| last.end);
        let (from, before) = (flushed_end(log), log.tail.weight());
        let pieces =
            log.flush(all, self.sharing.open_from, self.limits.index_interval, || upkeep.new_file(id));
        let weight = before - log.tail.weight();
        pieces.into_iter().for_each(|piece| self.background.write(piece));
        self.sweep.touched = true;
        upkeep.unflushed -= weight;
        upkeep.flushing_weight += weight;
        upkeep.flushing.push(Flushed { id, from, end: flushed_end(log), weight });
    }

    /// A backlog would be written twice, when the disk is already behind. It does end: a journal that has
    /// grown too long holds the writers back.
    fn may_begin_checkpoint(&self) -> bool {
        self.upkeep.checkpointing.is_none() && !self.journal.has_shared_backlog()
    }

    fn is_checkpoint_due(&mut self, now: Moment) -> bool {
        let (limits, length) = (&self.limits, self.journal.length());
        if length >= limits.short_journal {
            self.upkeep.checkpoint_at.get_or_insert(now + limits.checkpoint_delay);
        }
        // On a small disk, the journal must leave the room to the segments.
        let long = (self.upkeep.free_bytes / 4).clamp(limits.short_journal, limits.long_journal);
        length >= long
            || (length > 0 && self.journal.is_stuck())
            || self.upkeep.checkpoint_at.is_some_and(|at| at <= now)
    }

    /// Flushing all tails at once would keep the writers waiting, so each round takes a part.
    fn approach_checkpoint(&mut self) {
        let Limits { unflushed, carried, .. } = self.limits;
        let unsynced = self.journal.unsynced_weight();
        let synced = self.upkeep.unflushed.saturating_sub(unsynced);
        let target =
            self.upkeep.draining_to.take().unwrap_or(unflushed).min(synced).saturating_sub(unflushed / 8);
        if target > carried {
            self.flush_down_to(target + unsynced, false);
            self.upkeep.draining_to = Some(target);
        } else {
            self.flush_down_to(carried, true);
            self.begin_checkpoint();
        }
    }

    fn begin_checkpoint(&mut self) {
        let upkeep = &mut self.upkeep;
        upkeep.checkpoints += 1;
        upkeep.checkpoint_at = None;
        upkeep.checkpointing = Some((self.journal.written(), mem::take(&mut upkeep.replaced)));
        let replay_from = self.journal.begin_checkpoint();
        self.sharing.open_from = replay_from.shared_file();
        self.background.begin_checkpoint(Checkpoint {
            number: upkeep.checkpoints,
            replay_from,
            next_file: upkeep.next_file,
            logs: self.logs.iter().filter_map(|(&id, log)| Some((id, log.save()?))).collect(),
        });
    }
}

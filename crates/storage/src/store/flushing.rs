//! A batch's way out of memory: it waits in its log's tail, is flushed to a segment with many others,
//! lingers for readers who are just behind, and is evicted. In a log that [keeps them](Store::keep_uncommitted),
//! one that is not committed stays longer.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::mem;

use rustc_hash::FxHashMap;
use shoal_base::{Moment, Offset, PartitionId, Threshold, mark, threshold};

use super::Store;
use crate::log::Log;

/// A broker with many partitions has thousands of short tails to flush or evict at once, and writers wait meanwhile.
const LOGS_A_POLL: Threshold<usize> = threshold!("storage: logs that one poll flushes or evicts", 64, 1);
/// So many times more are flushed at once where rounds fall behind.
const IN_HASTE: usize = 4;

/// Batches that one flush gave to segments.
struct Flushed {
    id: PartitionId,
    from: Offset,
    end: Offset,
    weight: u64,
}

/// What all the logs' tails hold together.
#[derive(Default)]
pub(super) struct Tails {
    /// The sum of their weights.
    pub unflushed: u64,
    /// Of those that have any weight.
    unflushed_count: u64,
    /// The logs that the next rounds flush, until they have freed so much more.
    pub planned: VecDeque<PartitionId>,
    to_free: u64,
    /// On their way to segments, and not to be evicted before they arrive.
    flushing: Vec<Flushed>,
    pub flushing_weight: u64,
    /// So many of those are in the last round.
    departed: usize,
    /// Where each log's part of those begins.
    unwritten_from: FxHashMap<PartitionId, Offset>,
    /// Arrived, each with its expiry, oldest first.
    cached: VecDeque<(Moment, Flushed)>,
    pub cached_weight: u64,
    /// They were not committed when their time came. All stores together keep as much as may wait for the disk.
    uncommitted: VecDeque<Flushed>,
    uncommitted_weight: u64,
}

impl Tails {
    pub fn note_weight(&mut self, before: u64, after: u64) {
        self.unflushed = self.unflushed - before + after;
        self.unflushed_count = self.unflushed_count - u64::from(before > 0) + u64::from(after > 0);
    }

    /// How many pieces are yet to be written, if no more is appended.
    pub fn count(&self) -> u64 {
        self.unflushed_count + self.flushing.len() as u64
    }

    pub fn note_departure(&mut self) {
        self.departed = self.flushing.len();
    }

    /// All that the last round took can now be read from segments. What was flushed while that ran cannot.
    pub fn note_arrival(&mut self, expiry: Moment) {
        let later = self.flushing.split_off(mem::take(&mut self.departed));
        self.cached_weight += self.flushing.iter().map(|it| it.weight).sum::<u64>();
        self.cached.extend(self.flushing.drain(..).map(|flushed| (expiry, flushed)));
        (self.flushing_weight, self.unwritten_from) = Default::default();
        later.into_iter().for_each(|flushed| self.note_flush(flushed));
    }

    fn note_flush(&mut self, flushed @ Flushed { id, from, weight, .. }: Flushed) {
        self.flushing_weight += weight;
        self.unwritten_from.entry(id).and_modify(|it| *it = from.min(*it)).or_insert(from);
        self.flushing.push(flushed);
    }

    pub fn take_over_from(&mut self, first: &mut Self, is_ours: &dyn Fn(PartitionId) -> bool) {
        let Self { flushing, cached, uncommitted, .. } = mem::take(first);
        for flushed in flushing {
            if is_ours(flushed.id) { self.note_flush(flushed) } else { first.note_flush(flushed) }
        }
        for (expiry, flushed) in uncommitted.into_iter().map(|it| (Moment::START, it)).chain(cached) {
            let owner = if is_ours(flushed.id) { &mut *self } else { &mut *first };
            owner.cached_weight += flushed.weight;
            owner.cached.push_back((expiry, flushed));
        }
    }

    pub fn next_expiry(&self) -> Option<Moment> {
        self.cached.front().map(|&(expiry, _)| expiry)
    }
}

impl Store {
    pub(super) fn recount_tails(&mut self) {
        (self.tails.unflushed, self.tails.unflushed_count) = (0, 0);
        self.logs.values().for_each(|log| self.tails.note_weight(0, log.tail.weight()));
    }

    /// For all stores. It grows with the number of logs, or else each flush would take a batch or two.
    pub(super) fn most_unflushed(&self) -> u64 {
        let least = self.limits.unflushed;
        (self.count_of_logs() * self.limits.unflushed_of_a_log).clamp(least, 16 * least)
    }

    pub(super) fn own_most_unflushed(&self) -> u64 {
        self.share_of(self.most_unflushed(), self.seat.others.unflushed)
    }

    /// Frees only an eighth at a time: the longest tails make the largest writes, in the smallest bursts.
    pub(super) fn flush_if_crowded(&mut self) {
        // What the WAL has yet to write is in memory anyway, and may need no second copy.
        let (unsynced, most) = (self.wal.own_unsynced_weight(), self.own_most_unflushed());
        if self.tails.planned.is_empty() && self.tails.unflushed > most + unsynced {
            self.begin_flushing_down_to(most / 8 * 7 + unsynced);
        }
    }

    pub(super) fn begin_flushing_down_to(&mut self, weight: u64) {
        (self.tails.planned, self.tails.to_free) =
            (self.longest_first(), self.tails.unflushed.saturating_sub(weight));
        self.go_on_flushing();
    }

    pub(super) fn go_on_flushing(&mut self) {
        let (mut flushed, mut bytes) = (0, 0);
        let most =
            LOGS_A_POLL.get() * if self.debt() > 0.25 || self.wal.is_saturated() { IN_HASTE } else { 1 };
        while self.tails.to_free > 0
            && let Some(&id) = self.tails.planned.front()
        {
            // Memory is freed only at the end of a round, and writers are paced by that.
            if flushed == most || bytes >= self.limits.unflushed / 4 {
                mark!("storage: a flush goes on in the next round");
                return;
            }
            self.tails.planned.pop_front();
            let before = self.tails.unflushed;
            if self.logs.get(&id).is_some_and(|log| !self.awaits_spot(log)) {
                bytes += self.flush(id, false);
            }
            let freed = before - self.tails.unflushed;
            self.tails.to_free = self.tails.to_free.saturating_sub(freed);
            flushed += usize::from(freed > 0);
        }
        self.tails.planned = VecDeque::new();
    }

    pub(super) fn flush_at_once_down_to(&mut self, weight: u64) {
        for id in self.longest_first() {
            if self.tails.unflushed <= weight {
                break;
            }
            self.flush(id, true);
        }
    }

    fn longest_first(&self) -> VecDeque<PartitionId> {
        let tails = self.logs.iter().map(|(&id, log)| (Reverse(log.tail.weight()), id));
        let mut tails = Vec::from_iter(tails.filter(|&(weight, _)| weight != Reverse(0)));
        tails.sort_unstable();
        tails.into_iter().map(|(_, id)| id).collect()
    }

    /// Returns how many bytes that will write.
    pub(super) fn flush(&mut self, id: PartitionId, all: bool) -> u64 {
        let (tails, log) = (&mut self.tails, self.logs.get_mut(&id).expect("only open logs are flushed"));
        let flushed_end = |log: &Log| log.segments().last().map_or(log.start(), |last| last.end);
        let (from, before) = (flushed_end(log), log.tail.weight());
        let pieces =
            log.flush(all, self.sharing.open_from, self.limits.index_interval, || self.upkeep.new_file(id));
        let weight = before - log.tail.weight();
        self.sharing.note_flush(weight, &self.limits);
        if weight > 0 {
            log.flushed_before_checkpoint = self.checkpoints.begun + 1;
        }
        self.sweep.touched = true;
        tails.note_weight(before, log.tail.weight());
        tails.note_flush(Flushed { id, from, end: flushed_end(log), weight });
        let bytes = pieces.iter().map(|piece| piece.len as u64).sum();
        pieces.into_iter().for_each(|piece| self.hand_in(piece));
        bytes
    }

    /// Leaves the reading of what a log has flushed before this offset to its segments. Returns `false` if some is still on its way.
    pub(super) fn evict_early(&mut self, id: PartitionId, before: Offset) -> bool {
        let Some(log) = self.logs.get_mut(&id).filter(|log| log.tail.from() < before) else { return true };
        let unwritten = self.tails.unwritten_from.get(&id).copied();
        log.tail.evict(unwritten.map_or(before, |from| from.min(before)), log.committed());
        unwritten.is_none_or(|from| from >= before)
    }

    /// For a log whose fellow replica cannot be spared. If that restarts, it must get those batches even if this disk's reads hang.
    pub fn keep_uncommitted(&mut self, id: PartitionId, keeps: bool) {
        self.logs.get_mut(&id).into_iter().for_each(|log| log.keeps_uncommitted = keeps);
    }

    pub(super) fn evict(&mut self, now: Moment) {
        let most = self.share_of(self.limits.cached, self.seat.others.cached);
        // One in each poll. They are bounded, so an idle store needs no timer for them.
        if let Some(kept) = self.tails.uncommitted.pop_front() {
            self.tails.uncommitted_weight -= kept.weight;
            self.evict_or_keep(kept);
        }
        let mut allowance = 0..LOGS_A_POLL.get();
        while let Some((_, old)) = self.tails.cached.pop_front_if(|(expiry, _)| {
            *expiry <= now && allowance.next().is_some() || self.tails.cached_weight > most
        }) {
            self.tails.cached_weight -= old.weight;
            self.evict_or_keep(old);
        }
    }

    fn evict_or_keep(&mut self, old: Flushed) {
        let (tails, log) = (&mut self.tails, self.logs.get_mut(&old.id));
        let is_awaited = |log: &Log| {
            log.keeps_uncommitted && log.committed().max(log.tail.from()) < old.end.min(log.end())
        };
        let fits = tails.uncommitted_weight + old.weight <= self.limits.backlog / self.limits.stores as u64;
        if fits && log.as_ref().is_some_and(|it| is_awaited(it)) {
            tails.uncommitted_weight += old.weight;
            return tails.uncommitted.extend((old.weight > 0).then_some(old));
        }
        // After a truncation, the same offsets may be on their way to a segment again.
        if let Some(log) = log {
            let until = tails.unwritten_from.get(&old.id).map_or(old.end, |&from| old.end.min(from));
            log.tail.evict(until, log.tail.known_commit.given(log.committed()));
        }
    }
}

//! A batch's way out of memory: it waits in its log's tail, is flushed to a segment with many others,
//! lingers for readers who are just behind, and is evicted.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::mem;

use rustc_hash::FxHashMap;
use shoal_base::{Moment, Offset, PartitionId, Threshold, mark, threshold};

use super::Store;
use crate::log::Log;

/// A broker with many partitions has thousands of short tails to flush or evict at once, and writers wait meanwhile.
const LOGS_A_POLL: Threshold<usize> = threshold!("storage: logs that one poll flushes or evicts", 256, 1);

/// Batches that one flush gave to segments.
struct Flushed {
    id: PartitionId,
    end: Offset,
    weight: u64,
}

/// What all the logs' tails hold together.
#[derive(Default)]
pub(super) struct Tails {
    /// The sum of their weights.
    pub unflushed: u64,
    /// The logs that the next rounds flush, until they have freed so much more.
    pub planned: VecDeque<PartitionId>,
    to_free: u64,
    /// On their way to segments, and not to be evicted before they arrive.
    flushing: Vec<Flushed>,
    pub flushing_weight: u64,
    /// Where each log's part of those begins.
    unwritten_from: FxHashMap<PartitionId, Offset>,
    /// Arrived, each with its expiry, oldest first.
    cached: VecDeque<(Moment, Flushed)>,
    cached_weight: u64,
}

impl Tails {
    /// All that was on its way can now be read from segments.
    pub fn note_arrival(&mut self, expiry: Moment) {
        self.cached_weight += mem::take(&mut self.flushing_weight);
        self.unwritten_from = FxHashMap::default();
        self.cached.extend(self.flushing.drain(..).map(|flushed| (expiry, flushed)));
    }

    pub fn next_expiry(&self) -> Option<Moment> {
        self.cached.front().map(|&(expiry, _)| expiry)
    }
}

impl Store {
    /// It grows with the number of logs, or else each flush would take a batch or two.
    pub(super) fn most_unflushed(&self) -> u64 {
        let least = self.limits.unflushed;
        (self.logs.len() as u64 * self.limits.unflushed_of_a_log).clamp(least, 16 * least)
    }

    /// Frees only an eighth at a time: the longest tails make the largest writes, in the smallest bursts.
    pub(super) fn flush_if_crowded(&mut self) {
        // What the WAL has yet to write is in memory anyway, and may need no second copy.
        let (unsynced, most) = (self.wal.unsynced_weight(), self.most_unflushed());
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
        let mut flushed = 0;
        while self.tails.to_free > 0
            && let Some(&id) = self.tails.planned.front()
        {
            if flushed == LOGS_A_POLL.get() {
                mark!("storage: a flush goes on in the next round");
                return;
            }
            self.tails.planned.pop_front();
            let before = self.tails.unflushed;
            if self.logs.get(&id).is_some_and(|log| !self.awaits_spot(log)) {
                self.flush(id, false);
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

    pub(super) fn flush(&mut self, id: PartitionId, all: bool) {
        let (tails, log) = (&mut self.tails, self.logs.get_mut(&id).expect("only open logs are flushed"));
        let flushed_end = |log: &Log| log.segments().last().map_or(log.start(), |last| last.end);
        let (from, before) = (flushed_end(log), log.tail.weight());
        let pieces =
            log.flush(all, self.sharing.open_from, self.limits.index_interval, || self.upkeep.new_file(id));
        let weight = before - log.tail.weight();
        if weight > 0 {
            log.flushed_before_checkpoint = self.checkpoints.begun + 1;
        }
        self.sweep.touched = true;
        tails.unflushed -= weight;
        tails.flushing_weight += weight;
        tails.unwritten_from.entry(id).and_modify(|it| *it = from.min(*it)).or_insert(from);
        tails.flushing.push(Flushed { id, end: flushed_end(log), weight });
        pieces.into_iter().for_each(|piece| self.hand_in(piece));
    }

    /// Leaves the reading of what a log has flushed before this offset to its segments. Returns `false` if some is still on its way.
    pub(super) fn evict_early(&mut self, id: PartitionId, before: Offset) -> bool {
        let Some(log) = self.logs.get_mut(&id).filter(|log| log.tail.from() < before) else { return true };
        let unwritten = self.tails.unwritten_from.get(&id).copied();
        log.tail.evict(unwritten.map_or(before, |from| from.min(before)), log.committed());
        unwritten.is_none_or(|from| from >= before)
    }

    pub(super) fn evict(&mut self, now: Moment) {
        let Tails { cached, cached_weight, unwritten_from, .. } = &mut self.tails;
        let mut allowance = 0..LOGS_A_POLL.get();
        while let Some((_, old)) = cached.pop_front_if(|(expiry, _)| {
            *expiry <= now && allowance.next().is_some() || *cached_weight > self.limits.cached
        }) {
            *cached_weight -= old.weight;
            // After a truncation, the same offsets may be on their way to a segment again.
            if let Some(log) = self.logs.get_mut(&old.id) {
                let until = unwritten_from.get(&old.id).map_or(old.end, |&from| old.end.min(from));
                log.tail.evict(until, log.committed());
            }
        }
    }
}

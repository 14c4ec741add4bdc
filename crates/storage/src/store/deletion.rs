//! What the store is told about time and deletion. It finds out what has expired, and says so, but it deletes
//! only on its caller's word, so that all the replicas of a partition delete the same.

use std::time::Duration;

use shoal_base::{Date, Now, Offset, PartitionId, Retention, Skip, Timekeeper, Version};

use super::Store;
use crate::change::Change;
use crate::log::{Age, Cutoffs};

/// A date that is further than this from what the last one led us to expect makes our timers wrong.
const JUMP_MS: u64 = 1000;

impl Store {
    pub fn set_date(&mut self, date: Date) {
        let expected = self.timekeeper.time(date.as_of);
        self.sweep.touched |=
            date.agreed != expected.agreed || date.unix_ms.abs_diff(expected.unix_ms) > JUMP_MS;
        self.timekeeper.set_date(date);
        // A start gives every store the greatest uptime, so none may get ahead of one that has seen the wall clock dip.
        let mut state = self.seat.lock();
        state.uptime_lag_ms = state.uptime_lag_ms.max(self.timekeeper.lag_ms().expect("it has a date"));
        self.timekeeper.fall_back_to(state.uptime_lag_ms);
    }

    /// The log's source has stored its records for so long. A crash may forget this of those that the log already holds.
    pub fn learn_ages(&mut self, now: Now, id: PartitionId, ages: &[Age]) {
        let time = self.timekeeper.time(now);
        self.logs.get_mut(&id).into_iter().for_each(|log| log.learn_ages(ages, time));
        self.sweep.touched = true;
    }

    pub fn timekeeper(&self) -> &Timekeeper {
        &self.timekeeper
    }

    /// From now on, there is a [`Notice::Expired`](super::Notice::Expired) with cutoffs when part of this log may go.
    pub fn begin_leading(&mut self, id: PartitionId) {
        self.continue_from(id, Cutoffs::default(), 0, 0);
        // Our followers may not have been sent the tombstones that the last leader told us to purge.
        self.call_off_purge(id);
        let log = self.logs.get_mut(&id).expect("a leader's log is open");
        (log.leads, log.led_since, log.unspared) = (true, None, Vec::new());
        self.sweep.touched = true;
        self.hurry_if_owed(id);
    }

    /// Sets [`Log::remote`](crate::Log::remote) of an open log. Returns whether that has changed.
    pub fn set_remote(&mut self, id: PartitionId, remote: Option<std::ops::Range<Offset>>) -> bool {
        let log = self.logs.get_mut(&id).expect("the log is open");
        let has_changed = log.remote != remote;
        if log.remote.is_none() && (remote.is_none() || log.untiered_start.is_some()) {
            log.untiered_start = Some(log.start());
        }
        log.remote = remote;
        let start = log.is_newly_tiered().then(|| log.start());
        if start != log.logged_untiered_start && (start.is_none() || self.wal.version() >= Version::V11) {
            self.record(id, Change::UntieredStart(start));
        }
        self.sweep.touched |= has_changed;
        has_changed
    }

    /// Another replica began here when the topic was tiered. Returns whether this log is now known to be newly tiered too.
    pub fn learn_untiered_start(&mut self, id: PartitionId, start: Offset) -> bool {
        let log = self.logs.get_mut(&id).expect("the log is open");
        log.start() == start && log.untiered_start.replace(start) != Some(start) && log.is_newly_tiered()
    }

    /// The producer's open transaction is no longer [spared](crate::Log::spared_from).
    pub fn stop_sparing(&mut self, id: PartitionId, producer: i64) {
        self.logs.get_mut(&id).into_iter().for_each(|log| log.stop_sparing(producer));
    }

    /// Sets [`Log::shortened_at`](crate::Log::shortened_at), if the log is about to be given a shorter retention.
    pub fn note_if_shorter(&mut self, id: PartitionId, new: &Retention) {
        let limits = |it: &Retention| (it.max_age.unwrap_or(Duration::MAX), it.max_bytes.unwrap_or(u64::MAX));
        let (age, bytes) = limits(new);
        if let Some(log) = self.logs.get_mut(&id)
            && log.retention.as_ref().map(limits).is_some_and(|old| age < old.0 || bytes < old.1)
        {
            log.shortened_at = log.end();
        }
    }

    pub fn stop_leading(&mut self, id: PartitionId) {
        self.logs.get_mut(&id).into_iter().for_each(|log| log.leads = false);
    }

    /// The log's next batches will come from one that has these cutoffs, and is purged and clean this far.
    ///
    /// What an earlier source said about offsets that we never got from it no longer holds. If we have yet to
    /// reach `purged`, the caller has made sure that we hold no value whose tombstone we will miss.
    pub fn continue_from(&mut self, id: PartitionId, cutoffs: Cutoffs, purged: Offset, clean_before: Offset) {
        self.raise_start(id, cutoffs.start);
        let log = self.logs.get_mut(&id).expect("only open logs are continued");
        log.set_purge_cutoff(log.cutoffs().purge.min(log.end()));
        log.copy_from_clean(clean_before);
        log.forget_announced_ages();
        let purged = if log.end() < purged { purged } else { log.purged().min(log.end()) };
        if purged != log.purged() {
            self.record(id, Change::Purged(purged));
        }
        self.purge_before(id, cutoffs.purge);
    }

    /// Has the log compacted soon, as far as its [`Expiry`](crate::Expiry) said.
    pub fn compact_before(&mut self, id: PartitionId, offset: Offset, skips: &[Skip]) {
        let is_owed = self.logs.get(&id).is_some_and(|log| log.must_compact_first(0));
        self.sweep
            .needy
            .insert(if is_owed { 0 } else { self.sweep.needy.len() }, (id, offset, skips.to_vec()));
        self.sweep.touched = true;
    }

    /// No record from this offset on is to replace another, unless it has on another replica. A crash forgets this.
    pub fn limit_compaction(&mut self, id: PartitionId, before: Option<Offset>) {
        if let Some(log) = self.logs.get_mut(&id).filter(|log| log.compactable_before != before) {
            log.compactable_before = before;
            self.sweep.touched = true;
        }
    }

    /// Has the log compacted this far soon, however little that gains. A crash forgets this.
    pub fn ask_to_compact(&mut self, id: PartitionId, before: Offset) {
        if let Some(log) = self.logs.get_mut(&id).filter(|log| log.asked_clean < before) {
            log.asked_clean = before.min(log.end());
            self.sweep.touched = true;
        }
    }

    /// Raises [`Log::promised`](crate::Log::promised), no further than the log's end.
    pub fn promise(&mut self, id: PartitionId, before: Offset) {
        if self.logs.get(&id).is_some_and(|log| log.promised() < before.min(log.end())) {
            self.record(id, Change::Promise(before));
            self.sweep.touched = true;
            self.hurry_if_owed(id);
        }
    }

    /// Begins the life of the tombstones before this offset. A crash may forget this, and then it is said again.
    pub fn age_tombstones(&mut self, now: Now, id: PartitionId, before: Offset) {
        let time = self.timekeeper.time(now);
        self.sweep.touched |= self.logs.get_mut(&id).is_some_and(|log| log.age_tombstones(before, time));
    }

    /// No further than the log's end.
    pub fn raise_start(&mut self, id: PartitionId, floor: Offset) {
        if let Some(log) = self.logs.get(&id).filter(|log| floor.min(log.end()) > log.start()) {
            self.record(id, Change::RaiseStart(floor.min(log.end())));
        }
    }

    /// Forgets all but the latest epoch entries of deleted records, if there are so many and the caller says that no other log needs them.
    pub fn forget_old_epoch_entries(&mut self, id: PartitionId, may_forget: impl FnOnce() -> bool) {
        if let Some(log) = self.logs.get_mut(&id).filter(|log| log.has_old_epoch_entries() && may_forget()) {
            log.forget_old_epoch_entries();
        }
    }

    /// Sets [`Log::skips`](crate::Log::skips), from cluster version 12.
    pub fn set_skips(&mut self, id: PartitionId, skips: Vec<Skip>) {
        if self.wal.version() >= Version::V12 && self.logs.get(&id).is_some_and(|log| log.skips() != skips) {
            self.record(id, Change::Skips(skips));
        }
    }

    /// Only as far as the log has itself let go of its records.
    pub fn raise_tier_start(&mut self, id: PartitionId, start: Offset) {
        if self.logs.get(&id).is_some_and(|log| log.tier_start() < start.min(log.start())) {
            self.record(id, Change::TierStart(start));
        }
    }

    /// Keeps the tombstones that the log still has, also from a pass that is under way, until it is told again.
    pub fn call_off_purge(&mut self, id: PartitionId) {
        self.logs.get_mut(&id).into_iter().for_each(|log| log.set_purge_cutoff(log.purged()));
    }

    /// Has the log compacted up to this offset soon, and the tombstones before it removed. A crash may forget
    /// this, and then the tombstones stay until it is said again. The promise that it implies is not forgotten.
    pub fn purge_before(&mut self, id: PartitionId, offset: Offset) {
        self.promise(id, offset);
        if let Some(log) = self.logs.get_mut(&id).filter(|log| offset > log.cutoffs().purge) {
            log.set_purge_cutoff(offset);
            self.sweep.touched = true;
        }
    }
}

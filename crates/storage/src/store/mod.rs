//! The store's face: changes go in, and disk jobs come out.

mod bundling;
mod checkpointing;
mod common;
mod deletion;
mod erasure;
mod flushing;
mod logs;
mod lookup;
mod news;
mod producer_budget;
mod receiving;
mod recovery;
mod repairing;
mod replacing;
mod room;
mod scrub;
mod sending;
mod setting_aside;
mod shared_wal;
mod sharing;
mod splitting;
mod sweep;
mod timing;
mod upkeep;
mod verifying;

use std::collections::VecDeque;

use shoal_base::{
    Batch, ClusterId, LeaderEpoch, Moment, Now, Offset, PartitionId, Retention, Stall, Timekeeper, Version,
    earliest,
};
use shoal_disk::Disk;

use self::bundling::Bundling;
use self::checkpointing::Checkpoints;
use self::common::Seat;
pub use self::common::Stores;
use self::erasure::Erasures;
use self::flushing::Tails;
use self::logs::Logs;
pub use self::lookup::{Lookup, Pick, Query, Span};
use self::producer_budget::ProducerBudget;
pub use self::producer_budget::ProducerUsage;
use self::receiving::Receiving;
use self::repairing::Repairing;
pub use self::repairing::Unfitting;
use self::replacing::Replacements;
use self::room::Room;
use self::scrub::Scrub;
pub use self::sending::PlannedRange;
use self::sending::Sending;
use self::setting_aside::SetAside;
pub use self::shared_wal::SharedWal;
use self::sharing::Sharing;
use self::sweep::Sweep;
use self::upkeep::Upkeep;
use self::verifying::Unverified;
use crate::background::{Background, Garbage};
use crate::change::{Change, Stored};
use crate::identity::Identity;
use crate::job::{Done, Job, Lane, Work};
use crate::limits::Limits;
use crate::log::{Expiry, FirstChecksum, History, Label, Log, PastProducers, SharedTransactions};
use crate::probe::Probe;
use crate::reads::Reads;
use crate::segment::Segment;
use crate::wal::{Inlet, Lsn, Wal};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Notice {
    /// Whoever was told `Loading` should ask again.
    Loaded(PartitionId),
    /// The log had no known damage until now.
    Damaged(PartitionId),
    /// Some or all of its damage is gone, or it is outdated no longer. After a repair this is said again, once that would outlast a crash.
    Repaired(PartitionId),
    /// Whoever asked for records to be set aside should ask again.
    SetAside(PartitionId),
    /// The store deletes and compacts nothing until it is told to, since its retention may be out of date.
    Expired(PartitionId, Expiry),
    /// A pass has ended. The life of its tombstones begins only with [`Store::age_tombstones`].
    Compacted(PartitionId),
    /// A transfer to this log has got further, or has stopped.
    Received(PartitionId),
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Health {
    /// The worst of its stalls, if any of its work is late.
    pub stall: Option<Stall>,
    /// Set early, while there is still room for what has been taken in.
    pub full: bool,
    /// A write or a sync failed. Nothing more will be stored until a restart.
    pub failed: Option<String>,
    /// Too much is waiting for the disk, and callers should hold back.
    pub congested: bool,
    /// It has been congested for so long that callers should refuse writes, and no longer keep them waiting.
    pub overwhelmed: bool,
}

/// Changes take effect in memory at once and enter the WAL in the order of the calls. A crash keeps
/// a prefix of that order. Changing a log that is not open is a bug, and panics.
pub struct Store {
    limits: Limits,
    logs: Logs,
    seat: Seat,
    wal: Inlet,
    is_synced_on_demand: bool,
    background: Background,
    /// For the jobs. The store itself goes by `bundling`.
    bundled: crate::bundle::Table,
    bundling: Bundling,
    reads: Reads,
    tails: Tails,
    checkpoints: Checkpoints,
    erasures: Erasures,
    upkeep: Upkeep,
    room: Room,
    sweep: Sweep,
    sharing: Sharing,
    scrub: Scrub,
    sending: Sending,
    receiving: Receiving,
    unverified: Unverified,
    repairing: Repairing,
    replacements: Replacements,
    producers: ProducerBudget,
    set_aside: SetAside,
    read_probes: usize,
    notices: VecDeque<Notice>,
    has_failed: bool,
    timekeeper: Timekeeper,
}

impl Store {
    fn empty(limits: Limits, seat: Seat, background: Background) -> Self {
        let state = seat.lock();
        let (wal, bundled, room) =
            (Inlet::new(&state.wal, seat.index), state.bundled.clone(), Room::with(state.measures));
        drop(state);
        Self {
            limits,
            logs: Logs::default(),
            upkeep: Upkeep::new(&limits, &seat),
            seat,
            wal,
            is_synced_on_demand: false,
            background,
            bundled,
            bundling: Bundling::default(),
            reads: Reads::default(),
            tails: Tails::default(),
            checkpoints: Checkpoints::default(),
            erasures: Erasures::default(),
            room,
            sweep: Sweep::default(),
            sharing: Sharing::default(),
            scrub: Scrub::default(),
            sending: Sending::default(),
            receiving: Receiving::default(),
            unverified: Unverified::default(),
            repairing: Repairing::default(),
            replacements: Replacements::default(),
            producers: ProducerBudget::default(),
            set_aside: SetAside::default(),
            read_probes: 0,
            notices: VecDeque::new(),
            has_failed: false,
            timekeeper: Timekeeper::default(),
        }
    }

    pub fn partitions(&self) -> impl Iterator<Item = PartitionId> {
        self.logs.keys().copied()
    }

    pub fn log(&self, id: PartitionId) -> Option<&Log> {
        self.logs.get(&id).map(Box::as_ref)
    }

    /// Creates the log in memory if it is missing, and sets its retention.
    pub fn open(&mut self, id: PartitionId, retention: Retention) {
        self.sweep.touched |=
            self.logs.entry(id).or_default().retention.replace(retention) != Some(retention);
    }

    /// Says which topic an open log is of, for as long as it exists.
    pub fn label(&mut self, id: PartitionId, label: Label) {
        self.record(id, Change::Label(label));
    }

    /// Marks the folder as this cluster's, for [`Identity::read`] at later starts.
    pub fn dedicate_to(&mut self, cluster: ClusterId) {
        if self.seat.is_keeper() {
            self.background.create(Identity::cluster_file(cluster));
        }
    }

    /// The folder is marked with this cluster version before any later change is stored.
    pub fn set_version(&mut self, version: Version) {
        self.wal.raise_version(version);
        self.hand_over();
    }

    /// Marks the folder as one that has gone back, before it counts any further frame.
    pub fn note_short_of(&mut self, frames: u64) {
        self.meet(|state| state.wal.note_short_of(frames));
    }

    pub fn remove(&mut self, id: PartitionId) {
        if self.logs.contains_key(&id) {
            self.record(id, Change::Remove);
        }
    }

    /// Whether [`Self::append`] copies a batch of this size, and keeps no hold on its memory.
    pub fn copies_batch_of(bytes: usize) -> bool {
        bytes < crate::log::PACKED_BELOW.get()
    }

    /// The batch must not begin before the log's end, unless the log is empty and starts inside it.
    /// Unless it is copied, it stays in memory for a while, and should not share a much larger buffer.
    pub fn append(&mut self, now: Now, id: PartitionId, batch: Batch) {
        self.wal.note_writer();
        self.append_old(now, id, batch);
    }

    /// For a batch that is committed already, and so is no reason for other old data to take turns at the disk.
    pub fn append_old(&mut self, now: Now, id: PartitionId, batch: Batch) {
        let log = &self.logs[&id];
        let (committed, arrived) = (log.committed(), log.arrival_of(&batch, self.timekeeper.time(now)));
        self.record(id, Change::Append { batch: Stored(batch), arrived, committed });
    }

    /// For changes that no other disk will hold. If the next change or any before it is damaged once it has been reported
    /// synced, a start knows of the loss, also after a crash. It costs that change a second sync.
    pub fn demand_commit_record(&mut self) {
        self.wal.demand_commit_record();
    }

    /// Drops the batches that end after `to`, and keeps the stamp. Unless it is the log's start, `to` must
    /// not lie inside a batch that has left memory: the next read there would report damage.
    pub fn truncate(&mut self, id: PartitionId, to: Offset) {
        let log = &self.logs[&id];
        if to >= log.end() {
            return;
        }
        let first_dropped = log.tail.ending_after(to).next().map_or(to, |batch| batch.header().base_offset());
        self.record(id, Change::Truncate { to: to.min(first_dropped.max(log.start())) });
    }

    /// Makes the log an empty one that starts at `start`, and has no stamp and no history.
    pub fn restart_at(&mut self, id: PartitionId, start: Offset, past: PastProducers) {
        let (transactions, past) = (past.transactions.clone(), Box::new(past));
        match transactions.is_none() {
            true => self.record(id, Change::Restart { start, epoch: None, past }),
            false => self.record(id, Change::RestartWith { start, past, transactions }),
        }
    }

    /// For a log that may have missed markers, since records were given up. See [`Log::transactions_until`].
    pub fn correct_transactions(&mut self, id: PartitionId, theirs: SharedTransactions, purged: Offset) {
        self.record(id, Change::Transactions(theirs, purged));
    }

    /// For a replica that its leader has vouched for, and so has corrected if need be.
    pub fn rely_on_outcomes(&mut self, id: PartitionId) {
        self.logs.get_mut(&id).into_iter().for_each(|log| log.rely_on_outcomes());
    }

    pub fn learn_checksums(&mut self, id: PartitionId, mut checksums: Vec<FirstChecksum>) {
        checksums.retain(|it| self.log(id).is_some_and(|log| log.lacks_checksum(it)));
        if !checksums.is_empty() {
            self.record(id, Change::Checksums(checksums));
        }
    }

    /// The log's next batches will be of this history. If it has none, it takes the earlier part too.
    pub fn expect(&mut self, id: PartitionId, history: History) {
        self.record(id, Change::Expect(history));
    }

    pub fn stamp(&mut self, id: PartitionId, epoch: LeaderEpoch) {
        if self.logs[&id].stamp() != Some(epoch) {
            self.record(id, Change::Stamp(Some(epoch)));
        }
    }

    /// The leader of this epoch has found the log to be a prefix of its own.
    pub fn note_match(&mut self, id: PartitionId, epoch: LeaderEpoch) {
        self.record(id, Change::Match(epoch));
    }

    /// Changes no log, but goes through the WAL, so that [`Health`] shows whether the disk works. It
    /// records the uptime, so that records go on ageing across restarts although nothing is written.
    pub fn touch(&mut self, id: PartitionId) {
        if !self.is_full() {
            self.record(id, Change::Uptime(self.timekeeper.uptime_ms()));
        }
    }

    pub fn clear_stamp(&mut self, id: PartitionId) {
        self.record(id, Change::Stamp(None));
    }

    /// Cuts the log before its first known damage, and clears its stamp. It is for a log that cannot be repaired.
    pub fn discard_damage(&mut self, id: PartitionId) {
        self.clear_stamp(id);
        let first = self.logs[&id].damage().next();
        if let Some(damage) = first {
            self.record(id, Change::Truncate { to: damage.start });
        }
    }

    /// Only ever rises. Retention and compaction stay below it.
    pub fn commit(&mut self, id: PartitionId, high_watermark: Offset) {
        self.sweep.touched |= self.logs.get_mut(&id).is_some_and(|log| log.commit(high_watermark));
    }

    /// Puts the high watermark into the WAL, unless as much is there already, and returns what is.
    pub fn save_commit(&mut self, id: PartitionId) -> Offset {
        let log = &self.logs[&id];
        let saved = log.saved_commit();
        if saved > log.logged_commit {
            self.record(id, Change::Commit(saved));
        }
        saved
    }

    /// Saves a high watermark that recovery finds, but that [`Log::committed`] shows only once it is revealed.
    /// Returns the highest that is in the WAL.
    pub fn save_early_commit(&mut self, id: PartitionId, high_watermark: Offset) -> Offset {
        let log = self.logs.get_mut(&id).expect("only an open log is committed");
        assert!(high_watermark <= log.end(), "an early commit lies within the log");
        if log.logged_commit < high_watermark {
            log.logged_commit = high_watermark;
            self.push_to_wal(id, &Change::Commit(high_watermark));
            return high_watermark;
        }
        log.logged_commit
    }

    pub fn reveal_early_commit(&mut self, id: PartitionId) {
        self.commit(id, self.log(id).map_or(0, Log::saved_commit));
    }

    /// A change is durable once [`Store::synced`] has reached what this returned after it.
    pub fn written(&self) -> Lsn {
        self.wal.written()
    }

    pub fn synced(&self) -> Lsn {
        self.wal.synced()
    }

    /// How many frames the write-ahead log has synced. It goes back only if the disk does.
    pub fn frames(&self) -> u64 {
        self.seat.lock().wal.frames()
    }

    /// The same, up to the last frame with records. It is zero until this run has written some.
    pub fn frames_with_records(&self) -> u64 {
        self.seat.lock().wal.last_frame_with_records()
    }

    /// When the files of the write-ahead log were made, if the file system says.
    pub fn birth(disk: &dyn Disk) -> Option<u64> {
        Wal::birth(disk)
    }

    pub fn health(&self, now: Now) -> Health {
        let (full, congested) = (self.is_full(), self.is_congested());
        self.seat.lock().health(now.at, full, congested)
    }

    /// With more bytes of writes unanswered, some would become overdue.
    pub fn bearable_backlog(&self) -> usize {
        self.seat.lock().wal.bearable_backlog()
    }

    /// So many more bytes would help to keep the disk busy. Any beyond them would only wait.
    pub fn useful_room(&self) -> usize {
        self.seat.lock().wal.useful_room().saturating_sub(self.wal.untold_weight() as usize)
    }

    pub fn next_notice(&mut self) -> Option<Notice> {
        self.notices.pop_front()
    }

    /// A write of the WAL may come back to any store of the folder. Every other job comes back to the one that made it.
    pub fn handle_done(&mut self, now: Now, Done(job): Done) {
        if job.lane() == Lane::Wal {
            self.meet(|state| state.finish_write(now.at, job));
            return self.catch_up(now);
        }
        self.meet(|state| state.timers.end(now.at, &job));
        let outcome = match job.work {
            Work::Wal(_) => unreachable!("it has been dealt with"),
            Work::Background(round) => self.finish_round(now.at, *round),
            Work::Compaction(pass) => self.finish_slice(now, pass),
            Work::Repair(slice) => self.finish_slice_to_repair(now.at, *slice),
            Work::Replace(step) => self.finish_step_to_replace(now.at, *step),
            Work::SetAside(part) => self.finish_part_to_set_aside(now.at, *part),
            Work::Receive(step) => self.finish_step_to_receive(*step),
            Work::Range(load) => return self.finish_range(now.at, *load),
            Work::Probe(probe) => probe.outcome(),
            Work::Read(load) => return self.finish_load(now.at, *load),
        };
        self.meet(|state| outcome.unwrap_or_else(|trouble| state.note_trouble(trouble)));
    }

    /// It ends by handing this store's changes to the WAL.
    pub fn poll(&mut self, now: Now, jobs: &mut Vec<Job>) {
        self.hand_out_jobs(now, jobs);
        let (is_congested, debt) = (self.is_congested(), self.debt());
        let has_rested = self.meet(|state| {
            state.timers.note_congestion(now.at, is_congested);
            state.wal.pace.debt = if state.timers.has_background_job() { debt } else { 0.0 };
            state.wal.pace.review_rest(now.at)
        });
        if has_rested && !self.is_synced_on_demand {
            jobs.extend(self.next_sync(now));
        }
    }

    fn hand_out_jobs(&mut self, now: Now, jobs: &mut Vec<Job>) {
        self.scrub(now);
        self.go_on_verifying();
        self.test_damage_again(now.at);
        while let Some(mut load) = self.reads.poll(now.at, &self.limits) {
            load.source = self.source_for(load.partition());
            jobs.push(self.begin(now, Work::Read(load)));
        }
        while let Some(load) = self.next_range_to_load() {
            jobs.push(self.begin(now, Work::Range(load)));
        }
        if self.has_failed {
            return;
        }
        self.evict(now.at);
        self.sweep(now);
        if !self.is_synced_on_demand {
            jobs.extend(self.next_sync(now));
        }
        while let Some(step) = self.receiving.steps.pop_front_if(|_| self.wal.has_begun()) {
            jobs.push(self.begin(now, Work::Receive(Box::new(step))));
        }
        if self.seat.needs_probe && self.seat.lock().timers.background_needs_probe() {
            jobs.push(self.begin(now, Work::Probe(Probe::default())));
        }
        jobs.extend(self.next_slice(now).map(|pass| self.begin(now, Work::Compaction(pass))));
        jobs.extend(self.next_slice_to_repair(now.at).map(|slice| self.begin(now, Work::Repair(slice))));
        jobs.extend(self.next_step_to_replace(now).map(|step| self.begin(now, Work::Replace(step))));
        jobs.extend(self.next_part_to_set_aside(now.at).map(|part| self.begin(now, Work::SetAside(part))));
        jobs.extend(self.next_round(now).map(|round| self.begin(now, Work::Background(round))));
    }

    /// From now on only [`Self::next_sync`] hands out the writes of the WAL, so that the caller can choose their moment.
    pub fn sync_on_demand(&mut self) {
        self.is_synced_on_demand = true;
    }

    /// Whether [`Self::next_sync`] should be called. A write that is to be retried, or that waits for a rest, has a [deadline](Self::deadline) instead.
    pub fn wants_sync(&self) -> bool {
        !self.has_failed && self.wal.has_frame_to_write()
    }

    pub fn next_sync(&mut self, now: Now) -> Option<Job> {
        self.meet(|state| state.next_sync(now.at))
    }

    fn begin(&mut self, now: Now, work: Work) -> Job {
        let job = Job { work, began: now.at, bundled: self.bundled.clone() };
        self.seat.lock().timers.begin(job.lane(), now.at);
        job
    }

    pub fn deadline(&self) -> Option<Moment> {
        let writing = earliest([
            self.background.deadline(),
            self.upkeep_deadline(),
            self.sweep.deadline(),
            self.set_aside.retry_at,
        ]);
        let reading = earliest([self.reads.deadline(), self.repairing_deadline()]);
        let of_folder = self.seat.deadline.filter(|_| self.seat.is_keeper());
        earliest([reading, of_folder, writing.filter(|_| !self.has_failed)])
    }

    /// The last append of a log that was still catching up carried an older high watermark. After a restart, only the
    /// newer one can tell that cutting those last records would be a loss. On full disks it may also be all that makes them readable.
    fn wal_high_watermarks(&mut self, ids: &[PartitionId]) {
        let may_be_last = |log: &Log| log.committed() == log.end() || self.is_full();
        // Before any log is opened, no frame may be counted: see [`Self::note_short_of`].
        let is_open = |log: &Log| log.retention.is_some();
        let is_news = |log: &Log| is_open(log) && log.committed() > log.logged_commit && may_be_last(log);
        let logs = ids.iter().filter_map(|id| self.logs.get_key_value(id));
        let news = logs.filter(|(_, log)| is_news(log) && self.can_store(0));
        for (id, committed) in news.map(|(&id, log)| (id, log.committed())).collect::<Vec<_>>() {
            self.record(id, Change::Commit(committed));
        }
    }

    fn record(&mut self, id: PartitionId, change: Change) {
        if change.alters_derived() {
            self.stop_receiving(id);
        }
        let useless = self.apply(id, &change);
        self.wal.raise_version(change.since());
        self.push_to_wal(id, &change);
        self.remove_when_synced(useless);
    }

    /// Returns the files that the change made useless.
    fn apply(&mut self, id: PartitionId, change: &Change) -> Vec<Garbage> {
        let log = self.logs.entry(id).or_default();
        if let Change::Commit(_) = change {
            log.apply(change);
            return Vec::new();
        }
        let weight_before = log.tail.weight();
        self.producers.used -= log.producer_bytes();
        let had_records = log.start() < log.end();
        let useless = log.apply(change);
        self.tails.note_weight(weight_before, log.tail.weight());
        self.producers.used += log.producer_bytes();
        // A new copy's first batch may begin before its start.
        if !had_records
            && matches!(
                change,
                Change::Append { .. } | Change::Adopt(_) | Change::AdoptWith(..) | Change::AdoptKeyed(..)
            )
            && log.hides_records()
        {
            self.note_deletion();
        }
        self.keep_producer_budgets(id);
        self.room.has_deleted |= matches!(change, Change::RaiseStart(_) | Change::Remove);
        match change {
            Change::Append { .. }
            | Change::Stamp(_)
            | Change::Label(_)
            | Change::Match(_)
            | Change::Commit(_)
            | Change::Purged(_)
            | Change::Promise(_)
            | Change::Expect(_)
            | Change::Provenance(_)
            | Change::Transactions(..)
            | Change::Checksums(_)
            | Change::TierStart(_)
            | Change::UntieredStart(_)
            | Change::Skips(_)
            | Change::Uptime(_) => {
                return Vec::new();
            }
            Change::RaiseStart(_) | Change::Adopt(_) | Change::AdoptWith(..) | Change::AdoptKeyed(..) => {
                self.sweep.touched = true;
                self.forget_outdated_damage(id);
            }
            Change::Truncate { .. } | Change::Restart { .. } | Change::RestartWith { .. } => {
                self.forget_past(id);
                self.give_up_setting_aside(id);
            }
            Change::Remove => {
                self.forget_past(id);
                self.give_up_setting_aside(id);
                self.logs.remove(&id);
            }
        }
        self.review_replacement(id);
        if had_records {
            self.note_deletion();
        }
        self.sweep.touched |= useless.iter().any(|segment| segment.shared.is_some());
        let (with_holes, plain): (Vec<_>, _) = useless.into_iter().partition(|it| self.should_make_holes(it));
        self.room.removed.extend(with_holes);
        plain.iter().map(Garbage::of).collect()
    }

    fn segments(&self) -> impl Iterator<Item = &Segment> {
        self.logs.values().flat_map(|log| log.segments())
    }

    /// Drops all work that rests on what the log's segments held.
    fn forget_past(&mut self, id: PartitionId) {
        self.forget_outdated_damage(id);
        if self.reads.forget(id) {
            self.notices.push_back(Notice::Loaded(id));
        }
    }
}

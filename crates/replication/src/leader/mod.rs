//! A partition's leader, for one epoch: it numbers writes, pushes them, and acknowledges them.
//!
//! A copy *counts* if it is in sync, or if this leader has proposed that it be.
//!
//! A write takes two rounds. It is *committed* once every copy that counts has synced it, and the high watermark then passes
//! it. It is *acknowledged* once every such copy has synced that high watermark too. So any one of them, left alone or
//! restarted, can tell the acknowledged records from those that only it may hold: it serves them, and raises an alarm
//! if it is ever told to drop them. `journal/one-round.md` shows that one round cannot do that. But the rounds can
//! overlap: see [`delegation`].

mod copies;
pub mod delegation;
mod deletion;
pub mod feeding;
mod followers;
mod generations;
mod in_sync;
mod markers;
mod matching;
mod prefix;
mod progress;
mod proposer;
mod readers;
mod retries;
mod sessions;
mod settled_start;
mod tombstones;
mod uncommitted_tail;
mod usage;
mod write_stall;
mod writes;

use std::time::Duration;

use shoal_base::{BrokerId, LeaderEpoch, Moment, NewBatch, Offset, PartitionId, mark, prefetch_value};
use shoal_metadata::{Partition, Reach, Task, TopicConfig};
use shoal_storage::{Cutoffs, History, Log, SequenceCheck};

use self::delegation::Delegation;
use self::deletion::Deletion;
use self::followers::Followers;
use self::progress::{Durability, Feed, Progress};
use self::proposer::Proposer;
use self::settled_start::SettledStart;
use self::tombstones::Tombstones;
use self::usage::UsageCounter;
use self::writes::Writes;
use crate::catch_up::pace::Hurry;
use crate::context::{AfterSync, Context};
use crate::link::confirmations::Point;
use crate::notice::{Notice, Refusal, Writer, Written};

/// The time that an earlier leader has to send what it has gathered for reads that arrived while it led.
const OUTLIVED_AFTER: Duration = Duration::from_secs(1);

pub struct Leader {
    id: PartitionId,
    pub epoch: LeaderEpoch,
    /// The log's end when the epoch began. Earlier leaders acknowledged nothing beyond it.
    pub epoch_start: Offset,
    /// A log that reaches so far has all that anybody has committed. Ours may hold more.
    pub committed_within: Reach,
    pub elected_at: Moment,
    own: Durability,
    followers: Followers,
    writes: Writes,
    delegation: Delegation,
    proposer: Proposer,
    deletion: Deletion,
    /// See [`Leading::obstructed_until`](crate::Leading::obstructed_until).
    pub obstructed_until: Offset,
    settled_start: SettledStart,
    tombstones: Tombstones,
    /// It is listed for the next review.
    watched: bool,
    pub usage: UsageCounter,
}

impl Leader {
    /// `handle_metadata` must follow.
    pub fn new(
        cx: &mut Context,
        id: PartitionId,
        epoch: LeaderEpoch,
        committed_within: Option<Reach>,
    ) -> Self {
        let epoch_start = cx.log(id).end();
        let committed_within = committed_within.unwrap_or((cx.log(id).stamp(), epoch_start));
        cx.disk.store.begin_leading(id);
        cx.disk.store.expect(id, History::of_leader(epoch, cx.me.incarnation, epoch_start));
        cx.disk.store.stamp(id, epoch);
        cx.disk.store.promise(
            id,
            cx.image.election_history(id).map_or(0, |election_history| election_history.forgotten_promise),
        );
        let saved = cx.disk.store.save_commit(id);
        cx.after_sync(AfterSync::LeaderSaved(id, epoch, saved));
        cx.after_sync(AfterSync::LeaderHolds(id, epoch, epoch_start));
        cx.notices.push_back(Notice::Elected(id));
        Self {
            id,
            epoch,
            epoch_start,
            committed_within,
            elected_at: cx.now.at,
            own: Durability::default(),
            followers: Followers::new(),
            writes: Writes::default(),
            delegation: Delegation::default(),
            proposer: Proposer::default(),
            deletion: Deletion::default(),
            obstructed_until: 0,
            settled_start: SettledStart::default(),
            tombstones: Tombstones::default(),
            watched: false,
            usage: UsageCounter::default(),
        }
    }

    pub fn handle_metadata(&mut self, cx: &mut Context, partition: &Partition, config: &TopicConfig) {
        let settled = self.proposer.settle(partition.version);
        if partition.lowest_min_isr() == 1
            && self.followers.safe_isr > 1
            && cx.log(self.id).end() > 0
            && !cx.disk.is_full
        {
            // What we have so far was written while other disks held it too.
            cx.disk.store.demand_commit_record();
            cx.disk.store.touch(self.id);
        }
        let took_writes = self.followers.can_take_writes();
        self.followers.update(cx, self.id, partition, config, settled);
        if took_writes && !self.followers.can_take_writes() {
            self.hurry_laggards(cx);
        }
        self.writes.stuck = false;
        self.review_matching(cx);
        if self.followers.isr_size() < self.followers.min_isr {
            self.writes.fail(cx, Refusal::TooFewReplicasAfterAppend);
        }
        self.advance(cx);
        self.tell_high_watermark(cx);
        self.watch(cx);
    }

    fn take(
        &mut self,
        cx: &mut Context,
        batch: NewBatch,
        check: SequenceCheck,
        writer: Writer,
    ) -> Result<(), Refusal> {
        self.begin_write(cx)?;
        match check {
            SequenceCheck::Next => self.push(cx, batch, cx.log(self.id).end(), Some(writer)),
            SequenceCheck::Duplicate { base_offset, end_offset: end, max_timestamp } => {
                let log_start = self.settled_start(cx, cx.log(self.id), cx.now.at);
                let written = Written { base_offset, max_timestamp, is_new: false, log_start };
                self.writes.add_retry(cx, end, writer, written);
            }
            // Some producers give up for good on these answers, and a deposed leader would give them wrongly.
            SequenceCheck::OutOfOrder => {
                cx.refuse_once_confirmed(self.id, writer.waiter, Refusal::OutOfOrderSequence)
            }
            SequenceCheck::Unknowable => {
                // Otherwise the log knows its producer, and only the original is gone or differs.
                let is_for_eviction =
                    cx.log(self.id).check_batch(batch.header()) == SequenceCheck::Unknowable;
                cx.refuse_once_confirmed(self.id, writer.waiter, Refusal::Unknowable { is_for_eviction })
            }
            SequenceCheck::Renumbered => {
                cx.refuse_once_confirmed(self.id, writer.waiter, Refusal::Renumbered)
            }
            SequenceCheck::Reused => return Err(Refusal::ReusedSequence),
            SequenceCheck::OutsideTransaction => return Err(Refusal::OutsideTransaction),
            SequenceCheck::StaleEpoch => return Err(Refusal::StaleProducerEpoch),
        }
        Ok(())
    }

    fn begin_write(&mut self, cx: &mut Context) -> Result<(), Refusal> {
        if self.lacks_replicas() {
            return Err(Refusal::TooFewReplicas);
        }
        if self.writes.stuck || cx.broker.links.has_jam && self.awaits_a_jam(cx) {
            return Err(Refusal::Overdue);
        }
        self.watch(cx);
        Ok(())
    }

    /// A partition with nothing outstanding takes one more write, for whose sake the jammed follower may be dropped.
    fn awaits_a_jam(&self, cx: &mut Context) -> bool {
        let mut counted = self.followers.iter().filter(|follower| follower.counts());
        cx.log(self.id).committed() < cx.log(self.id).end()
            && counted
                .any(|it| cx.broker.links.peer(it.broker).is_some_and(|peer| peer.dues.balance.is_jammed))
    }

    /// Followers get the batch before our own disk has it, so all sync at the same time.
    fn push(&mut self, cx: &mut Context, batch: NewBatch, base_offset: Offset, writer: Option<Writer>) {
        let log = cx.log(self.id);
        let (log_end, high_watermark, now) = (log.end(), log.committed(), cx.now.at);
        let log_start = self.settled_start(cx, log, now);
        assert!(log_end >= self.epoch_start, "a leader's log is not cut during its epoch");
        assert!(base_offset >= log_end, "a leader gives out each offset once");
        self.usage.count_write(batch.len());
        cx.broker.upload_pace.note_missed(batch.len());
        let batch = batch.place(base_offset, self.epoch);
        let (end, max_timestamp) = (batch.header().end_offset(), batch.header().max_timestamp());

        self.review_pairing(cx);
        for follower in self.followers.iter_mut() {
            follower.durability.records.owe(end, now);
            let (is_awaited, is_paced) = (follower.counts(), follower.hurry() == Hurry::Paced);
            let may_join = !follower.is_in_sync() && cx.may(follower.broker, Task::StayInSync);
            let Some(peer) = cx.broker.links.peer(follower.broker) else { continue };
            if let Feed::Streaming { session, sent, told } = &mut follower.feed {
                if *sent != log_end {
                    cx.broker.pace.note_missed(batch.len());
                    peer.dues.ground.missed += if is_paced { batch.len() as u64 } else { 0 };
                } else if peer.has_room() && (is_awaited || !peer.dues.balance.is_overdrawn(2)) {
                    peer.push_batch(now, *session, high_watermark, &batch);
                    (*sent, *told) = (end, high_watermark);
                    peer.dues.ground.is_trailing |= may_join;
                    continue;
                } else {
                    mark!("replication: a link's window is full");
                    if is_awaited { peer.overflow(self.id) } else { peer.fall_behind(self.id) }
                }
            }
            if is_awaited {
                follower.unsent += batch.len() as u64;
                peer.dues.unsent += batch.len() as u64;
            }
        }
        if self.followers.safe_isr == 1 {
            cx.disk.store.demand_commit_record();
        }
        cx.disk.store.append(cx.now, self.id, batch);
        cx.after_sync(AfterSync::LeaderHolds(self.id, self.epoch, end));
        self.own.records.owe(end, now);
        let written = Written { base_offset, max_timestamp, is_new: true, log_start };
        writer.into_iter().for_each(|writer| self.writes.add(cx, end, writer, written));
    }

    /// A hint that a copy will soon have synced more.
    pub fn expect_progress(&self) {
        prefetch_value(&self.epoch);
        prefetch_value(&self.own);
        prefetch_value(&self.followers);
        prefetch_value(&self.writes);
        prefetch_value(&self.delegation);
    }

    pub fn handle_synced(&mut self, cx: &mut Context, from: BrokerId, Point { session, end }: Point) {
        if let Some(follower) = self.followers.get_mut(from).filter(|it| it.was_sent(session, end))
            && follower.durability.records.synced <= Some(end)
        {
            let is_first = follower.durability.records.synced.is_none();
            let log_end = cx.log(self.id).end();
            assert!(end <= log_end, "a follower was sent only what the leader's log holds");
            follower.durability.records.reach(end, log_end, cx.now.at);
            // Another follower may have been kept only until this one had answered.
            if is_first {
                self.watch(cx);
            }
            self.advance(cx);
        }
    }

    pub fn handle_own_sync(&mut self, cx: &mut Context, synced: Offset) {
        if self.own.records.synced <= Some(synced) {
            let log_end = cx.log(self.id).end();
            assert!([self.epoch_start, synced, log_end].is_sorted(), "a leader syncs within its own epoch");
            self.own.records.reach(synced, log_end, cx.now.at);
            self.advance(cx);
            self.delegate(cx, synced);
        }
    }

    pub fn handle_own_save(&mut self, cx: &mut Context, saved: Offset) {
        let committed = cx.log(self.id).committed();
        assert!(
            self.own.high_watermark.synced <= Some(saved) && saved <= committed,
            "a leader syncs its high watermarks in order"
        );
        self.own.high_watermark.reach(saved, committed, cx.now.at);
        self.advance(cx);
    }

    /// Commits the records that every copy that counts has synced, and acknowledges those that all know to be committed.
    fn advance(&mut self, cx: &mut Context) {
        if self.followers.isr_size() < self.followers.safe_isr {
            return;
        }
        let held = self.followers.held_by_all(&self.own, |copy| copy.records.synced);
        if held > cx.log(self.id).committed() {
            mark!("replication: the high watermark rises below the topic's minimum", if self.followers.isr_size() < self.followers.min_isr);
            self.commit(cx, held);
            self.writes.note_commit(held);
        }
        let known = self.followers.held_by_all(&self.own, |copy| copy.high_watermark.synced);
        assert!(known <= cx.log(self.id).committed(), "only what is committed is acknowledged");
        assert!(
            !self.writes.are_waiting() || self.followers.isr_size() >= self.followers.min_isr,
            "no write waits while the ISR is too small"
        );
        self.writes.acknowledge_until(cx, known, self.followers.iter().filter(|it| it.counts()).count());
    }

    /// Raises the high watermark, and has every copy sync it.
    fn commit(&mut self, cx: &mut Context, high_watermark: Offset) {
        let log = cx.log(self.id);
        assert!(
            log.committed() < high_watermark && high_watermark <= log.end(),
            "a commit rises within the log"
        );
        assert!(
            high_watermark <= self.epoch_start || self.own.records.synced >= Some(high_watermark),
            "a leader commits its own records only once it has synced them"
        );
        self.committed_within = (Some(self.epoch), high_watermark.max(self.delegation.until));
        cx.disk.store.commit(self.id, high_watermark);
        self.writes.moved_at = cx.now.at;
        self.tell_followers_with_readers(cx, high_watermark);
        cx.notices.push_back(Notice::Readable(self.id));
        let saved = cx.disk.store.save_commit(self.id);
        cx.after_sync(AfterSync::LeaderSaved(self.id, self.epoch, saved));
        self.own.high_watermark.owe(saved, cx.now.at);
        self.begin_second_round(cx);
        self.watch(cx);
    }

    fn lacks_replicas(&self) -> bool {
        !self.followers.can_take_writes()
            || self.writes.stuck && self.followers.isr_size() < self.followers.safe_isr
    }

    pub fn fail_waiting(&mut self, cx: &mut Context, refusal: Refusal) {
        self.writes.fail(cx, refusal);
        cx.fail_confirmations(self.id);
    }

    pub fn step_down(mut self, cx: &mut Context) {
        self.fail_waiting(cx, Refusal::NotLeader);
        self.cut_uncommitted_tail(cx);
        cx.disk.store.stop_leading(self.id);
        cx.expiries.call_off(self.id);
        cx.tiering.stop_leading(self.id);
        cx.notices.push_back(Notice::Deposed(self.id));
    }

    fn watch(&mut self, cx: &mut Context) {
        if !std::mem::replace(&mut self.watched, true) {
            cx.watched.push(self.id);
        }
    }

    fn follower(&mut self, broker: BrokerId) -> Option<&mut Progress> {
        self.followers.get_mut(broker)
    }

    pub fn handle_expired(&mut self, cx: &mut Context, mut expired: Cutoffs) {
        mark!("replication: retention waits for a transaction", if cx.log(self.id).spared_from() < expired.start);
        self.obstructed_until = expired.start.min(cx.log(self.id).shortened_at());
        expired.start = expired.start.min(cx.log(self.id).spared_from());
        // The disks have the only copies of a bad object's records, and where a missing one began may be unknown.
        if cx.tiering.first_bad(self.id, cx.log(self.id).start()..Offset::MAX).is_some() {
            expired.start = 0;
        }
        self.deletion.add(expired);
        self.watch(cx);
    }

    pub fn handle_compacted(&mut self, cx: &mut Context) {
        self.watch(cx);
    }

    pub fn handle_own_promise(&mut self, cx: &mut Context, before: Offset) {
        self.tombstones.own_synced = before;
        self.watch(cx);
    }

    pub fn handle_own_start(&mut self, cx: &mut Context, start: Offset) {
        self.settled_start.own_synced = start;
        cx.notices.push_back(Notice::Readable(self.id));
    }

    /// Until then an earlier leader may still serve what we have deleted.
    pub fn predecessors_serve_until(&self, cx: &Context) -> Moment {
        let is_first = self.epoch == cx.image.first_epochs.of(self.id.topic);
        if is_first { Moment::START } else { self.elected_at + OUTLIVED_AFTER }
    }

    /// See [`Replicas::settled_start`](crate::Replicas::settled_start).
    pub fn settled_start(&self, cx: &Context, log: &Log, now: Moment) -> Option<Offset> {
        let is_settled = || self.predecessors_serve_until(cx) <= now && self.is_start_settled(cx);
        Some(log.kept_from()).filter(|&start| start == 0 || is_settled())
    }

    pub fn is_start_settled(&self, cx: &Context) -> bool {
        self.settled_start.is_settled(cx, self.id, &self.followers)
    }

    /// Every copy that counts has synced a high watermark of at least this.
    pub fn acknowledged(&self) -> Offset {
        self.writes.acknowledged
    }

    /// No later epoch had begun by this round of the read barrier.
    pub fn confirmed_round(&self) -> u64 {
        self.writes.confirmed_round
    }
}

//! A partition's leader, for one epoch: it numbers writes, pushes them, and acknowledges them.
//!
//! A write takes two rounds. It is *committed* once every copy that counts has synced it, and the high watermark then passes
//! it. It is *acknowledged* once every such copy has synced that high watermark too. So any one of them, left alone or
//! restarted, can tell the acknowledged records from those that only it may hold: it serves them, and raises an alarm
//! if it is ever told to drop them. `journal/one-round.md` shows that one round cannot do that.

mod copies;
mod deletion;
mod feeding;
mod generations;
mod in_sync;
mod markers;
mod matching;
mod progress;
mod readers;
mod retries;
mod sessions;
mod settled_start;
mod tombstones;
mod uncommitted_tail;
mod write_stall;

use std::collections::VecDeque;

use shoal_base::{BrokerId, LeaderEpoch, Moment, NewBatch, Offset, PartitionId, mark};
use shoal_metadata::{
    BrokerState, InSyncProposal, Partition, Reach, ReassignmentRole, ReplicaState, TopicConfig,
};
use shoal_storage::{Cutoffs, History, SequenceCheck};
use smallvec::SmallVec;

pub use self::feeding::{BATCH_OVERHEAD, Fed};
use self::progress::{Durability, Feed, Progress};
use self::retries::Doubted;
use self::settled_start::SettledStart;
use self::tombstones::OwnPromise;
use self::write_stall::WriteStall;
use crate::context::{AfterSync, Asked, Context};
use crate::link::confirmations::Point;
use crate::notice::{Notice, Refusal, Waiter, Written};
use crate::usage::UsageCounter;

pub struct Leader {
    id: PartitionId,
    pub epoch: LeaderEpoch,
    /// The log's end when the epoch began. Earlier leaders acknowledged nothing beyond it.
    pub epoch_start: Offset,
    /// A log that reaches so far has all that anybody has committed. Ours may hold more.
    pub committed_within: Reach,
    elected_at: Moment,
    /// Of the metadata that `followers` reflect.
    version: u32,
    /// The smallest ISR that is safe, ourselves included. With so many we vouch for followers and raise the
    /// high watermark, whatever the topic asks for.
    safe_isr: usize,
    /// The smallest ISR with which we accept and acknowledge writes. It is never below `safe_isr`.
    min_isr: usize,
    own: Durability,
    followers: SmallVec<[Progress; 2]>,
    /// Every copy that counts has synced a high watermark of at least this.
    pub acknowledged: Offset,
    /// In the order of their ends, all above `acknowledged`.
    waiting: VecDeque<Waiting>,
    doubted: Vec<Doubted>,
    /// No later epoch had begun by this round, since a write that was taken then has been committed.
    pub confirmed_round: u64,
    /// Stands until the metadata shows a later version, since until then it may still take effect.
    proposal: Option<Box<InSyncProposal>>,
    asked: Asked,
    /// How much of the log is to go. Our own log follows once the followers have been dealt with.
    expired: Cutoffs,
    settled_start: SettledStart,
    own_promise: OwnPromise,
    /// Writes have waited too long, and new ones are refused until that changes.
    stuck: bool,
    write_stall: WriteStall,
    /// It is listed for the next review.
    watched: bool,
    pub usage: UsageCounter,
}

struct Waiting {
    end: Offset,
    waiter: Waiter,
    written: Written,
    since: Moment,
    /// The broker's last round when it was taken.
    round: u64,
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
        cx.store.begin_leading(id);
        cx.store.expect(id, History::of_leader(epoch, cx.me.incarnation, epoch_start));
        cx.store.stamp(id, epoch);
        cx.store.promise(
            id,
            cx.image.election_history(id).map_or(0, |election_history| election_history.forgotten_promise),
        );
        let saved = cx.store.save_commit(id);
        cx.after_sync(AfterSync::LeaderSaved(id, epoch, saved));
        cx.after_sync(AfterSync::LeaderHolds(id, epoch, epoch_start));
        cx.notices.push_back(Notice::Elected(id));
        Self {
            id,
            epoch,
            epoch_start,
            committed_within,
            elected_at: cx.now.at,
            version: 0,
            safe_isr: usize::MAX,
            min_isr: usize::MAX,
            own: Durability::default(),
            followers: SmallVec::new(),
            acknowledged: 0,
            waiting: VecDeque::new(),
            doubted: Vec::new(),
            confirmed_round: 0,
            proposal: None,
            asked: Asked::default(),
            expired: Cutoffs::default(),
            settled_start: SettledStart::default(),
            own_promise: OwnPromise::default(),
            stuck: false,
            write_stall: WriteStall::default(),
            watched: false,
            usage: UsageCounter::default(),
        }
    }

    pub fn handle_metadata(&mut self, cx: &mut Context, partition: &Partition, config: &TopicConfig) {
        let settled = self.version != partition.version;
        if settled {
            (self.version, self.proposal) = (partition.version, None);
        }
        if partition.lowest_min_isr() == 1 && self.safe_isr > 1 && cx.log(self.id).end() > 0 && !cx.disk_full
        {
            // What we have so far was written while other disks held it too.
            cx.store.demand_commit_record();
            cx.store.touch(self.id);
        }
        self.safe_isr = partition.lowest_min_isr();
        self.min_isr = config.min_in_sync_of(partition);

        let log = cx.log(self.id);
        let mut before = std::mem::take(&mut self.followers);
        for replica in partition.replicas.iter().filter(|replica| replica.broker != cx.me.id) {
            let broker = cx.image.broker(replica.broker);
            let incarnation = broker.map(|broker| broker.incarnation()).unwrap_or_default();
            let known =
                before.iter().position(|f| f.broker == replica.broker).map(|at| before.swap_remove(at));
            let joining = !settled && known.as_ref().is_some_and(|follower| follower.joining);
            let known = known.filter(|follower| follower.incarnation == incarnation);
            let is_full = cx.image.broker_state(replica.broker) == Some(BrokerState::Full);
            let mut follower = Progress {
                replica_state: replica.replica_state,
                live: cx.image.is_live(replica.broker),
                arriving: replica.reassignment_role == ReassignmentRole::Arriving,
                joining,
                ..known.unwrap_or_else(|| Progress::new(replica.broker, incarnation, is_full))
            };
            let awaited = log.committed() < log.end() || replica.replica_state == ReplicaState::Suspect;
            if awaited && follower.durability.records.synced < Some(log.end()) {
                follower.durability.records.owe(log.end(), cx.now.at);
            }
            self.followers.push(follower);
        }
        self.stuck = false;
        self.review_matching(cx);
        if self.isr_size() < self.min_isr {
            self.fail_writes(cx, Refusal::TooFewReplicasAfterAppend);
        }
        self.advance(cx);
        self.tell_high_watermark(cx);
        self.watch(cx);
    }

    pub fn append(&mut self, cx: &mut Context, batch: NewBatch, waiter: Waiter) -> Result<(), Refusal> {
        let check = cx.log(self.id).check_batch(batch.header());
        self.examine(cx, batch, check, SequenceCheck::Unknowable, waiter)
    }

    pub fn append_first(&mut self, cx: &mut Context, batch: NewBatch, waiter: Waiter) -> Result<(), Refusal> {
        let check = match cx.log(self.id).check_batch(batch.header()) {
            SequenceCheck::OutOfOrder => SequenceCheck::Next,
            check => check,
        };
        self.examine(cx, batch, check, SequenceCheck::Unknowable, waiter)
    }

    pub fn append_replacement(
        &mut self,
        cx: &mut Context,
        batch: NewBatch,
        waiter: Waiter,
    ) -> Result<(), Refusal> {
        let check = cx.log(self.id).check_replacement(batch.header());
        self.examine(cx, batch, check, SequenceCheck::Next, waiter)
    }

    fn take(
        &mut self,
        cx: &mut Context,
        batch: NewBatch,
        check: SequenceCheck,
        waiter: Waiter,
    ) -> Result<(), Refusal> {
        self.begin_write(cx)?;
        match check {
            SequenceCheck::Next => self.push(cx, batch, cx.log(self.id).end(), Some(waiter)),
            SequenceCheck::Duplicate { base_offset, end_offset: end, max_timestamp } => {
                let place = self.waiting.partition_point(|earlier| earlier.end <= end);
                let written = Written { base_offset, max_timestamp, is_new: false };
                let (since, round) = (cx.now.at, cx.rounds);
                self.waiting.insert(place, Waiting { end, waiter, written, since, round });
                self.acknowledge(cx);
            }
            // Some producers give up for good on these answers, and a deposed leader would give them wrongly.
            SequenceCheck::OutOfOrder => {
                cx.refuse_once_confirmed(self.id, waiter, Refusal::OutOfOrderSequence)
            }
            SequenceCheck::Unknowable => cx.refuse_once_confirmed(self.id, waiter, Refusal::EvictedProducer),
            SequenceCheck::StaleEpoch => return Err(Refusal::StaleProducerEpoch),
        }
        Ok(())
    }

    fn begin_write(&mut self, cx: &mut Context) -> Result<(), Refusal> {
        if self.lacks_replicas() {
            return Err(Refusal::TooFewReplicas);
        }
        if self.stuck {
            return Err(Refusal::Overdue);
        }
        self.watch(cx);
        Ok(())
    }

    /// Followers get the batch before our own disk has it, so all sync at the same time.
    fn push(&mut self, cx: &mut Context, batch: NewBatch, base_offset: Offset, waiter: Option<Waiter>) {
        let log = cx.log(self.id);
        let (log_end, high_watermark, now) = (log.end(), log.committed(), cx.now.at);
        self.usage.count_write(batch.len());
        let batch = batch.place(base_offset, self.epoch);
        let (end, max_timestamp) = (batch.header().end_offset(), batch.header().max_timestamp());

        for follower in &mut self.followers {
            follower.durability.records.owe(end, now);
            let is_awaited = follower.counts();
            if let Feed::Streaming { session, sent, told } = &mut follower.feed
                && let Some(peer) = cx.links.peer(follower.broker)
            {
                if *sent != log_end {
                    cx.pace.note_missed(batch.len());
                } else if peer.has_room() {
                    peer.push_batch(now, *session, high_watermark, &batch);
                    (*sent, *told) = (end, high_watermark);
                } else {
                    mark!("replication: a link's window is full");
                    if is_awaited { peer.overflow(self.id) } else { peer.fall_behind(self.id) }
                }
            }
        }
        if self.safe_isr == 1 {
            cx.store.demand_commit_record();
        }
        cx.store.append(cx.now, self.id, batch);
        cx.after_sync(AfterSync::LeaderHolds(self.id, self.epoch, end));
        self.own.records.owe(end, now);
        let written = Written { base_offset, max_timestamp, is_new: true };
        self.waiting.extend(waiter.map(|waiter| Waiting { end, waiter, written, since: now, round: cx.rounds }));
    }

    pub fn handle_synced(&mut self, cx: &mut Context, from: BrokerId, Point { session, end }: Point) {
        let log_end = cx.log(self.id).end();
        if let Some(follower) = self.follower(from).filter(|it| it.was_sent(session, end))
            && follower.durability.records.synced <= Some(end)
        {
            follower.durability.records.reach(end, log_end, cx.now.at);
            self.advance(cx);
        }
    }

    pub fn handle_own_sync(&mut self, cx: &mut Context, synced: Offset) {
        self.own.records.reach(synced, cx.log(self.id).end(), cx.now.at);
        self.advance(cx);
    }

    pub fn handle_own_save(&mut self, cx: &mut Context, saved: Offset) {
        self.own.high_watermark.reach(saved, cx.log(self.id).committed(), cx.now.at);
        self.advance(cx);
    }

    /// Commits the records that every copy that counts has synced, and acknowledges those that all know to be committed.
    fn advance(&mut self, cx: &mut Context) {
        if self.isr_size() < self.safe_isr {
            return;
        }
        let held = self.held_by_all(|copy| copy.records.synced);
        if held > cx.log(self.id).committed() {
            mark!("replication: the high watermark rises below the topic's minimum", if self.isr_size() < self.min_isr);
            self.commit(cx, held);
            let committed = self.waiting.range(..self.waiting.partition_point(|write| write.end <= held));
            if let Some(round) = committed.rev().find(|write| write.written.is_new).map(|write| write.round) {
                self.confirmed_round = self.confirmed_round.max(round);
            }
        }
        let known = self.held_by_all(|copy| copy.high_watermark.synced);
        if known > self.acknowledged {
            (self.acknowledged, self.stuck) = (known, false);
            self.acknowledge(cx);
        }
    }

    fn held_by_all(&self, synced: impl Fn(&Durability) -> Option<Offset>) -> Offset {
        let counted = self.followers.iter().filter(|follower| follower.counts());
        counted.map(|follower| synced(&follower.durability)).fold(synced(&self.own), Option::min).unwrap_or(0)
    }

    /// Raises the high watermark, and has every copy sync it.
    fn commit(&mut self, cx: &mut Context, high_watermark: Offset) {
        self.committed_within = (Some(self.epoch), high_watermark);
        cx.store.commit(self.id, high_watermark);
        self.tell_followers_with_readers(cx, high_watermark);
        cx.notices.push_back(Notice::Readable(self.id));
        let saved = cx.store.save_commit(self.id);
        cx.after_sync(AfterSync::LeaderSaved(self.id, self.epoch, saved));
        self.own.high_watermark.owe(saved, cx.now.at);
        self.tell_high_watermark(cx);
        self.watch(cx);
    }

    fn lacks_replicas(&self) -> bool {
        let able = 1 + self.followers.iter().filter(|f| f.live && f.is_in_sync() && !f.is_full).count();
        able < self.min_isr || self.stuck && self.isr_size() < self.safe_isr
    }

    fn isr_size(&self) -> usize {
        1 + self.followers.iter().filter(|follower| follower.is_in_sync()).count()
    }

    /// No write waits while the ISR is below `min_isr`: none is accepted, and those that waited have failed.
    fn acknowledge(&mut self, cx: &mut Context) {
        while let Some(done) = self.waiting.pop_front_if(|first| first.end <= self.acknowledged) {
            if done.written.is_new {
                self.write_stall.end();
                cx.pace.note_wait(cx.now.at - done.since);
            }
            cx.notices.push_back(Notice::Written(done.waiter, Ok(done.written)));
        }
    }

    pub fn fail_waiting(&mut self, cx: &mut Context, refusal: Refusal) {
        self.fail_writes(cx, refusal);
        cx.fail_confirmations(self.id);
    }

    fn fail_writes(&mut self, cx: &mut Context, refusal: Refusal) {
        let waiters =
            self.waiting.drain(..).map(|it| it.waiter).chain(self.doubted.drain(..).map(|it| it.waiter));
        cx.notices.extend(waiters.map(|waiter| Notice::Written(waiter, Err(refusal))));
    }

    pub fn step_down(mut self, cx: &mut Context) {
        self.fail_waiting(cx, Refusal::NotLeader);
        self.cut_uncommitted_tail(cx);
        cx.store.stop_leading(self.id);
        cx.expiries.call_off(self.id);
        cx.notices.push_back(Notice::Deposed(self.id));
    }

    fn watch(&mut self, cx: &mut Context) {
        if !std::mem::replace(&mut self.watched, true) {
            cx.watched.push(self.id);
        }
    }

    fn follower(&mut self, broker: BrokerId) -> Option<&mut Progress> {
        self.followers.iter_mut().find(|follower| follower.broker == broker)
    }
}

//! A replica that copies its leader's log.

use shoal_base::{Batch, BrokerId, LeaderEpoch, Offset, PartitionId, mark};
use shoal_metadata::ReplicaState;
use shoal_storage::{Certainty, Cutoffs, Parting, PastProducers, Provenance};

use crate::context::{AfterSync, Context, Copying};
use crate::early_commit::EarlyCommit;
use crate::fingerprints::Fingerprints;
use crate::link::BadFrame;
use crate::message::{Compaction, FromFollower, FromLeader, Message, Position, Session};
use crate::safekeeping::{delete_before, may_cut, note_match};

pub struct Follower {
    pub leader: BrokerId,
    pub session: Session,
    /// Known once the leader has found our log to be a prefix of its own. Until then we take no batch.
    epoch_start: Option<Offset>,
    /// The last high watermark that the leader has told in this session, which may lie beyond our log.
    told: Offset,
    /// The leader has asked to be shown our batches from here on, and they are being loaded.
    showing_from: Option<Offset>,
    /// The last high watermark that we have saved in this session. The leader is told once it is synced.
    saved: Option<Offset>,
    pub early_commit: EarlyCommit,
    /// The leader wants records dropped, and the session rests until they have been set aside.
    is_setting_aside: bool,
    /// It has left its session, because a batch of this size did not fit.
    unfit_bytes: Option<usize>,
    /// When the session was opened, the log had batches that its disk had no room for.
    had_unstored: bool,
    /// The log needed repairing, or had yet to be verified, when the session was opened.
    was_damaged: bool,
    /// Or it was of another generation.
    was_outdated: bool,
    /// The leader's batches do not fit the damage, so the log must be cut and fetched again.
    is_beyond_repairing: bool,
    /// How far the leader has asked us to compact in this session.
    pub asked_clean: Offset,
    /// The high watermark that consumers were last told of, if any has read here in this session.
    pub readers_know: Option<Offset>,
}

impl Follower {
    pub fn new(cx: &mut Context, partition: PartitionId, epoch: LeaderEpoch, leader: BrokerId) -> Self {
        let session = Session { partition, epoch, attempt: 0 };
        let mut follower = Self {
            leader,
            session,
            epoch_start: None,
            told: 0,
            showing_from: None,
            saved: None,
            early_commit: EarlyCommit::default(),
            is_setting_aside: false,
            unfit_bytes: None,
            had_unstored: false,
            was_damaged: false,
            was_outdated: false,
            is_beyond_repairing: false,
            asked_clean: 0,
            readers_know: None,
        };
        follower.open_session(cx);
        follower
    }

    pub fn is_in(&self, leader: BrokerId, session: Session) -> bool {
        self.leader == leader && self.session == session
    }

    pub fn is_setting_aside(&self) -> bool {
        self.is_setting_aside
    }

    pub fn has_begun(&self) -> bool {
        self.epoch_start.is_some()
    }

    /// Whether it lacks no more than is on its way, so that the leader could have it in sync at once.
    pub fn is_level(&self, cx: &Context) -> bool {
        self.epoch_start.is_some_and(|start| start.max(self.told) <= cx.log(self.session.partition).end())
    }

    pub fn give_up_repairing(&mut self, cx: &mut Context) {
        if self.was_damaged && !std::mem::replace(&mut self.is_beyond_repairing, true) {
            self.open_session(cx);
        }
    }

    /// Only a new session tells the leader whether it may vouch for us.
    pub fn review_damage(&mut self, cx: &mut Context) {
        let id = self.session.partition;
        if (self.was_damaged, self.was_outdated) != (cx.may_need_repairing(id), cx.log(id).is_outdated()) {
            self.open_session(cx);
        }
    }

    /// Ends any earlier session, and tells the leader where we stand.
    pub fn open_session(&mut self, cx: &mut Context) {
        self.end_session(cx);
        self.was_damaged = cx.may_need_repairing(self.session.partition);
        self.was_outdated = cx.log(self.session.partition).is_outdated();
        self.had_unstored = cx.disk.store.unstored_from(self.session.partition).is_some();
        self.is_beyond_repairing &= self.was_damaged && cx.log(self.session.partition).is_damaged();
        if self.is_beyond_repairing {
            cx.broker.links.send(self.leader, &Message::ToLeader(self.session, FromFollower::Damaged));
        } else {
            self.ask_for_batches(cx);
        }
    }

    /// Whatever comes next goes by all that we know to be committed: a comparison of logs, an election, or an alarm.
    pub fn end_session(&mut self, cx: &mut Context) {
        mark!("replication: a session ends with an early commit", if cx.log(self.session.partition).has_early_commit());
        cx.disk.store.reveal_early_commit(self.session.partition);
        self.early_commit = EarlyCommit::default();
        cx.broker.attempts = cx.broker.attempts.wrapping_add(1);
        (self.session.attempt, self.saved, self.asked_clean) = (cx.broker.attempts, None, 0);
        (self.epoch_start, self.is_setting_aside, self.unfit_bytes) = (None, false, None);
        self.wake_readers(cx);
        (self.showing_from, self.readers_know, self.told) = (None, None, 0);
    }

    fn ask_for_batches(&self, cx: &mut Context) {
        let (id, position) = (self.session.partition, self.position(cx));
        let is_in_sync = || self.is_in_sync(cx);
        let opening = if cx.disk.copying == Copying::Nothing || position.is_full && !is_in_sync() {
            FromFollower::Leave(position)
        } else {
            let from = position.committed - Offset::from(!is_in_sync());
            let shown =
                cx.log(id).is_in_memory(from).then(|| Fingerprints::read(&mut cx.disk.store, id, from));
            FromFollower::Follow(position, shown.flatten().unwrap_or_default())
        };
        cx.broker.links.send(self.leader, &Message::ToLeader(self.session, opening));
    }

    /// Answers `Show`, once the batches have been loaded.
    pub fn show(&mut self, cx: &mut Context) {
        if let Some(shown) = self
            .showing_from
            .and_then(|from| Fingerprints::read(&mut cx.disk.store, self.session.partition, from))
        {
            self.showing_from = None;
            cx.broker.links.send(self.leader, &Message::ToLeader(self.session, FromFollower::Shown(shown)));
        }
    }

    fn is_in_sync(&self, cx: &Context) -> bool {
        cx.image.partition(self.session.partition).is_some_and(|it| it.in_sync().any(|it| it == cx.me.id))
    }

    fn position(&self, cx: &Context) -> Position {
        let log = cx.log(self.session.partition);
        let uses_margin = cx.may_use_margin(self.session.partition) && self.is_in_sync(cx);
        let is_full =
            cx.disk.copying == Copying::UpToEpochStart && !uses_margin || self.unfit_bytes.is_some();
        let (start, end, committed, purged) = (log.start(), log.end(), log.committed(), log.purged());
        Position {
            last: log.epoch_entry_at(end - 1),
            last_committed: log.epoch_entry_at(committed - 1),
            stamp: log.stamp(),
            start,
            end,
            committed,
            purged,
            is_full,
            unstored_from: cx.disk.store.unstored_from(self.session.partition),
            is_damaged: self.was_damaged,
            provenance: log.provenance(),
            promised: log.promised(),
        }
    }

    pub fn handle(&mut self, cx: &mut Context, message: FromLeader) {
        let id = self.session.partition;
        let is_done = match message {
            FromLeader::Outdated { leader, has_your_basis, is_served } => {
                become_outdated(cx, id, *leader, has_your_basis, is_served);
                if self.was_outdated && cx.log(id).is_outdated() {
                    return;
                }
                true
            }
            FromLeader::Basis(source) => return cx.disk.store.rest_on(id, *source),
            FromLeader::Begin { history, epoch_start, cutoffs, purged, clean_before } => {
                cx.disk.store.expect(id, history);
                cx.disk.store.continue_from(id, cutoffs, purged, clean_before);
                self.epoch_start = Some(epoch_start);
                note_match(cx, id, self.session.epoch);
                cx.tiering.recall_start(cx.now, &cx.image, &cx.disk.store, id, true);
                return self.save_commit(cx);
            }
            FromLeader::Committed(high_watermark) => return self.commit(cx, high_watermark),
            FromLeader::Delegated(end) => {
                self.early_commit.delegate(end);
                return self.commit_early(cx);
            }
            FromLeader::Pair(fellow) => return self.early_commit.pair(fellow),
            FromLeader::DelegatedToPair(end) => {
                self.early_commit.delegate_to_pair(end);
                return self.commit_early(cx);
            }
            FromLeader::Readable(high_watermark) if self.has_begun() => {
                self.told = high_watermark;
                return cx.disk.store.commit(id, high_watermark);
            }
            FromLeader::Readable(_) => return,
            FromLeader::CarryOn => return self.ask_for_batches(cx),
            FromLeader::Delete(cutoffs) => return self.delete(cx, cutoffs),
            FromLeader::Compact(compaction) => return self.compact(cx, compaction),
            FromLeader::Ages(ages) if self.has_begun() => return cx.disk.store.learn_ages(cx.now, id, &ages),
            FromLeader::Checksums(told) if self.has_begun() => {
                return cx.disk.store.learn_checksums(id, told);
            }
            FromLeader::Ages(_) | FromLeader::Checksums(_) => return,
            FromLeader::Show(from) => {
                self.showing_from = Some(from);
                return self.show(cx);
            }
            FromLeader::Diverged(history) => cut_back(cx, id, cx.log(id).parting_from(&history)),
            FromLeader::Transactions { end, transactions, purged }
                if self.has_begun() && end == cx.log(id).end() =>
            {
                return cx.disk.store.correct_transactions(id, transactions, purged);
            }
            // The next session begins with them.
            FromLeader::Transactions { .. } if self.has_begun() => true,
            FromLeader::Transactions { .. } => return,
            FromLeader::RestartWith { start, history, past, transactions } => {
                return self
                    .handle(cx, FromLeader::Restart { start, history, past: past.with(transactions) });
            }
            FromLeader::Restart { start: ..0, .. } => true,
            FromLeader::Restart { start, history, past } => {
                // Skipping an uncommitted tail stands for copying and deleting it, which would have left the stamp.
                let stamp = cx.log(id).stamp().filter(|_| self.unfit_bytes.is_some());
                cx.disk.store.restart_at(id, start, past);
                cx.disk.store.expect(id, history);
                stamp.into_iter().for_each(|stamp| cx.disk.store.stamp(id, stamp));
                true
            }
            FromLeader::Discard => discard_damage(cx, id),
        };
        match is_done {
            true => self.open_session(cx),
            false => (self.epoch_start, self.is_setting_aside) = (None, true),
        }
    }

    pub fn append(&mut self, cx: &mut Context, batch: Batch, high_watermark: Offset) -> Result<(), BadFrame> {
        let id = self.session.partition;
        let (log, header) = (cx.log(id), batch.header());
        if self.epoch_start.is_none() || header.end_offset() <= log.end() {
            return Err(BadFrame::Protocol("a batch out of turn"));
        }
        // Deletion can leave the leader's log starting inside a batch, which our empty one then takes.
        if header.base_offset() < log.end() && log.start() < log.end() {
            return Err(BadFrame::Protocol("a batch that overlaps the log"));
        }
        mark!("replication: a full follower is sent a batch from before its leader's epoch", if cx.disk.copying != Copying::All);
        if !self.has_room_for(cx, batch.len()) {
            self.end_session(cx);
            self.unfit_bytes = Some(batch.len());
            let leave = FromFollower::Leave(self.position(cx));
            cx.broker.links.send(self.leader, &Message::ToLeader(self.session, leave));
            return Ok(());
        }
        // As far as the log reaches already, the high watermark rides along with the batch.
        cx.disk.store.commit(id, high_watermark);
        match batch.header().end_offset() <= high_watermark {
            true => cx.disk.store.append_old(cx.now, id, batch),
            false => cx.disk.store.append(cx.now, id, batch),
        }
        match self.saved < Some(high_watermark) {
            true => self.commit(cx, high_watermark),
            false => self.told = high_watermark,
        }
        Ok(())
    }

    /// A transfer has added segments to the log.
    pub fn handle_adoption(&mut self, cx: &mut Context, high_watermark: Offset) {
        self.commit(cx, high_watermark);
        cx.disk.store.save_commit(self.session.partition);
    }

    /// An arriving replica leaves the last room to new writes. The controller begins only moves that fit, but it
    /// hears of the disk seconds late, or may be gone.
    fn has_room_for(&self, cx: &Context, bytes: usize) -> bool {
        // The WAL, a segment and the reserve may each grow by the batch, which must not come out of that room.
        let must_yield = cx.disk.store.usable_bytes() < cx.disk.room_for_writes + 3 * bytes as u64
            && cx.is_arriving(self.session.partition);
        mark!("replication: an arriving replica leaves the last room to new writes", if must_yield);
        !must_yield && cx.disk.store.can_store(bytes)
    }

    /// Goes on, if it had left its session for lack of room and there is some now. Or tells the leader that batches which
    /// it has taken have found none.
    pub fn review_room(&mut self, cx: &mut Context) {
        let has_new_unstored =
            !self.had_unstored && cx.disk.store.unstored_from(self.session.partition).is_some();
        if has_new_unstored || self.unfit_bytes.is_some_and(|bytes| self.has_room_for(cx, bytes)) {
            self.open_session(cx);
        }
    }

    /// A follower whose disk is full takes no batches, and needs to delete more than any other.
    fn delete(&self, cx: &mut Context, cutoffs: Cutoffs) {
        let id = self.session.partition;
        mark!("replication: a follower that takes no batches is told to delete", if self.epoch_start.is_none());
        delete_before(cx, id, cutoffs.start);
        if self.epoch_start.is_some() {
            cx.disk.store.purge_before(id, cutoffs.purge);
        }
        cx.after_sync(AfterSync::FollowerDeleted(self.leader, self.session, cutoffs.start));
    }

    fn compact(&mut self, cx: &mut Context, Compaction { before, is_binding, aging_before }: Compaction) {
        let id = self.session.partition;
        if !self.has_begun() || cx.log(id).end() < before {
            return;
        }
        self.asked_clean = before;
        self.commit(cx, before);
        cx.disk.store.ask_to_compact(id, before);
        cx.disk.store.promise(id, if is_binding { before } else { 0 });
        cx.disk.store.age_tombstones(cx.now, id, aging_before.min(before));
        cx.report_if_compaction_is_owed(id);
        self.promise_what_is_clean(cx);
    }

    pub fn promise_what_is_clean(&self, cx: &mut Context) {
        let id = self.session.partition;
        if self.asked_clean > 0 {
            cx.disk.store.promise(id, self.asked_clean.min(cx.log(id).clean_before()));
            cx.after_sync(AfterSync::FollowerPromised(self.leader, self.session, cx.log(id).promised()));
        }
    }

    /// While the log is still catching up, no acknowledgement waits for it, and the next batch saves the high watermark.
    fn commit(&mut self, cx: &mut Context, high_watermark: Offset) {
        let id = self.session.partition;
        if self.epoch_start.is_some() {
            self.told = high_watermark;
            cx.disk.store.commit(id, high_watermark);
            if self.saved < Some(high_watermark) && high_watermark <= cx.log(id).end() {
                self.save_commit(cx);
            }
        }
    }

    pub fn commit_early(&mut self, cx: &mut Context) {
        let committed = self.early_commit.committed();
        if self.has_begun() && self.saved < Some(committed) {
            let saved = cx.disk.store.save_early_commit(self.session.partition, committed);
            self.report_once_synced(cx, saved);
        }
    }

    fn save_commit(&mut self, cx: &mut Context) {
        let saved = cx.disk.store.save_commit(self.session.partition);
        self.report_once_synced(cx, saved);
    }

    fn report_once_synced(&mut self, cx: &mut Context, saved: Offset) {
        assert!(self.saved <= Some(saved), "a follower's high watermark does not fall within a session");
        if self.saved.replace(saved) != Some(saved) {
            cx.after_sync(AfterSync::FollowerSaved(self.leader, self.session, saved));
        }
    }

    /// A log counts in an epoch only from that epoch's start, and with a stamp that says so. The stamp is
    /// what ranks logs when every replica has restarted. Returns whether the log may be confirmed up to `end`.
    pub fn stamp_if_level(&self, cx: &mut Context, end: Offset) -> bool {
        let Session { partition, epoch, .. } = self.session;
        let log = cx.log(partition);
        if self.epoch_start.is_none_or(|start| !(start..=log.end()).contains(&end))
            || log.is_outdated() && log.stamp().is_none()
        {
            return false;
        }
        if log.stamp() != Some(epoch) {
            cx.disk.store.stamp(partition, epoch);
        }
        true
    }
}

/// Returns `false` if records must first be set aside.
fn cut_back(cx: &mut Context, id: PartitionId, parting: Parting) -> bool {
    if !may_cut(cx, id, parting) {
        return false;
    }
    mark!("replication: a follower cuts back its log");
    if parting.earliest >= cx.log(id).start() {
        cx.disk.store.truncate(id, parting.earliest);
    } else {
        // The logs part before our start, so neither it nor what we recall of earlier producers holds.
        cx.disk.store.restart_at(id, 0, PastProducers::default());
    }
    true
}

/// Returns `false` if the sound records must first be set aside. Nobody has read the leader's, and it may then have us
/// drop those before the damage too.
fn discard_damage(cx: &mut Context, id: PartitionId) -> bool {
    let may_discard = cx.disk.store.set_aside(id, 0, Certainty::Unconfirmed);
    if may_discard {
        cx.disk.store.discard_damage(id);
    }
    may_discard
}

/// Once readers may have seen the leader's holes, a copy with others must not win an election against it. Without a stamp it
/// cannot, and it gets none until it has been replaced.
fn become_outdated(
    cx: &mut Context,
    id: PartitionId,
    leader: Provenance,
    has_our_basis: bool,
    is_served: bool,
) {
    cx.disk.store.compare_generations(id, leader, has_our_basis);
    let replica_state = cx.image.partition(id).and_then(|it| it.replica(cx.me.id)).map(|it| it.replica_state);
    if is_served && cx.log(id).is_outdated() && replica_state != Some(ReplicaState::Trusted) {
        cx.disk.store.clear_stamp(id);
    }
}

//! A replica that copies its leader's log.

use shoal_base::{Batch, BrokerId, LeaderEpoch, Offset, PartitionId, mark};
use shoal_storage::{Cutoffs, PastProducers};

use crate::context::{AfterSync, Context};
use crate::link::BadFrame;
use crate::message::{FromFollower, FromLeader, Message, Position, Session};
use crate::safekeeping::{delete_before, may_cut, may_discard, note_match};

pub struct Follower {
    pub leader: BrokerId,
    pub session: Session,
    /// Known once the leader has found our log to be a prefix of its own. Until then we take no batch.
    epoch_start: Option<Offset>,
    /// The leader wants records dropped, and the session rests until they have been set aside.
    is_setting_aside: bool,
}

impl Follower {
    pub fn new(cx: &mut Context, partition: PartitionId, epoch: LeaderEpoch, leader: BrokerId) -> Self {
        let session = Session { partition, epoch, attempt: 0 };
        let mut follower = Self { leader, session, epoch_start: None, is_setting_aside: false };
        follower.open_session(cx);
        follower
    }

    pub fn is_in(&self, leader: BrokerId, session: Session) -> bool {
        self.leader == leader && self.session == session
    }

    pub fn is_setting_aside(&self) -> bool {
        self.is_setting_aside
    }

    /// Ends any earlier session, and tells the leader where we stand.
    pub fn open_session(&mut self, cx: &mut Context) {
        cx.attempts = cx.attempts.wrapping_add(1);
        self.session.attempt = cx.attempts;
        (self.epoch_start, self.is_setting_aside) = (None, false);
        if cx.log(self.session.partition).is_damaged() {
            cx.links.send(self.leader, &Message::ToLeader(self.session, FromFollower::Damaged));
        } else {
            self.ask_for_batches(cx);
        }
    }

    fn ask_for_batches(&self, cx: &mut Context) {
        let log = cx.log(self.session.partition);
        let opening = if cx.stopped_copying {
            FromFollower::Leave
        } else {
            let (start, end, purged) = (log.start(), log.end(), log.purged());
            FromFollower::Follow(Position { last_epoch: log.last_epoch(), start, end, purged })
        };
        cx.links.send(self.leader, &Message::ToLeader(self.session, opening));
    }

    pub fn handle(&mut self, cx: &mut Context, message: FromLeader) {
        let id = self.session.partition;
        let is_done = match message {
            FromLeader::Begin { epoch_start, cutoffs, purged } => {
                cx.store.continue_from(id, cutoffs, purged);
                self.epoch_start = Some(epoch_start);
                note_match(cx, id, self.session.epoch);
                return self.confirm_when_synced(cx);
            }
            FromLeader::Committed(high_watermark) => return self.commit(cx, high_watermark),
            FromLeader::CarryOn => return self.ask_for_batches(cx),
            FromLeader::Delete(cutoffs) => return self.delete(cx, cutoffs),
            FromLeader::Diverged(theirs) => self.cut_back(cx, theirs),
            FromLeader::Restart { start: ..0, .. } => true,
            FromLeader::Restart { start, past } => restart(cx, id, start, past),
            FromLeader::Discard => discard_damage(cx, id),
        };
        match is_done {
            true => self.open_session(cx),
            false => (self.epoch_start, self.is_setting_aside) = (None, true),
        }
    }

    /// Logs agree no further than the end that both give to an epoch that both have. If we lack the leader's
    /// epoch, the next round tries an earlier one. Returns `false` if records must first be set aside.
    fn cut_back(&self, cx: &mut Context, theirs: Option<(LeaderEpoch, Offset)>) -> bool {
        let id = self.session.partition;
        let shared = theirs.and_then(|(epoch, end)| Some(cx.log(id).end_of_epoch(epoch)?.1.min(end)));
        if !may_cut(cx, id, shared.unwrap_or(0)) {
            return false;
        }
        let log = cx.log(id);
        let start = log.start();
        mark!("replication: a follower cuts back its log");
        match shared {
            Some(shared) if shared >= start => cx.store.truncate(id, shared),
            _ if start == 0 => cx.store.truncate(id, 0),
            // A deletion has covered records that only we had, so what we recall of their producers is false.
            _ if log.epoch_at(start - 1).is_some() => cx.store.restart_at(id, 0, PastProducers::default()),
            // A leader started us here, and told us of all that came before.
            _ => cx.store.restart_at(id, start, log.past_producers()),
        }
        true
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
        cx.store.append(cx.now, id, batch);
        self.commit(cx, high_watermark);
        self.confirm_when_synced(cx);
        Ok(())
    }

    /// A follower whose disk is full takes no batches, and needs to delete more than any other.
    fn delete(&self, cx: &mut Context, cutoffs: Cutoffs) {
        let id = self.session.partition;
        mark!("replication: a follower that takes no batches is told to delete", if self.epoch_start.is_none());
        delete_before(cx, id, cutoffs.start);
        if self.epoch_start.is_some() {
            cx.store.purge_before(id, cutoffs.purge);
        }
        cx.after_sync(AfterSync::FollowerDeleted(self.leader, self.session, cutoffs.start));
    }

    fn commit(&self, cx: &mut Context, high_watermark: Offset) {
        let id = self.session.partition;
        if self.epoch_start.is_some() {
            cx.store.commit(id, high_watermark.min(cx.log(id).end()));
        }
    }

    /// A log counts in an epoch only from that epoch's start, and with a stamp that says so. The stamp is
    /// what ranks logs when every replica has restarted.
    fn confirm_when_synced(&self, cx: &mut Context) {
        let Session { partition, epoch, .. } = self.session;
        let log = cx.log(partition);
        let end = log.end();
        if self.epoch_start.is_none_or(|start| end < start) {
            return;
        }
        if log.stamp() != Some(epoch) {
            cx.store.stamp(partition, epoch);
        }
        cx.after_sync(AfterSync::FollowerHolds(self.leader, self.session, end));
    }
}

/// The leader has deleted what lies below `start`, and has other records above it. Returns `false` if ours must
/// first be set aside.
fn restart(cx: &mut Context, id: PartitionId, start: Offset, past: PastProducers) -> bool {
    let may_restart = may_discard(cx, id, 0) && may_cut(cx, id, start);
    if may_restart {
        cx.store.restart_at(id, start, past);
    }
    may_restart
}

/// Returns `false` if the sound records behind the damage must first be set aside.
fn discard_damage(cx: &mut Context, id: PartitionId) -> bool {
    let may_discard = may_discard(cx, id, cx.log(id).damage().unwrap_or(Offset::MAX));
    if may_discard {
        cx.store.discard_damage(id);
    }
    may_discard
}

//! Finds out whether a follower's log is a prefix of ours, and if not, which of the two is wrong.
//!
//! One run wrote all records of an [epoch entry](shoal_storage::EpochEntry), so two logs agree up to any offset at which they have the
//! same. That fails only if its machine was reverted to a snapshot with its memory, and wrote the same offsets again. The
//! second record cannot be committed while an in-sync copy has the first. So the batches above the lower of the two high
//! watermarks are compared one by one. `crates/model` shows that each rule here is needed.

use shoal_base::{BrokerId, Offset, mark};
use shoal_metadata::ReplicaState;
use shoal_storage::Log;

use super::Leader;
use super::prefix::{Finding, Matching};
use crate::context::Context;
use crate::fingerprints::Fingerprints;
use crate::message::{FromLeader, Message, Position, Session};

impl Position {
    pub(super) fn has_parted_from(&self, log: &Log) -> bool {
        self.last.is_some_and(|last| !log.has_epoch_entry(last, self.end))
    }

    /// Whether it holds committed records that this log is known never to have had.
    pub(super) fn has_commit_beyond(&self, log: &Log) -> bool {
        self.start < self.committed
            && self
                .last_committed
                .is_some_and(|epoch_entry| !log.has_epoch_entry(epoch_entry, self.committed))
            && (self.committed > log.end() || log.epoch_entry_at(self.committed - 1).is_some())
    }
}

impl Leader {
    /// For a follower whose last epoch entry we have as far as it does.
    pub(super) fn begin_matching(
        &mut self,
        cx: &mut Context,
        with: BrokerId,
        session: Session,
        theirs: Position,
    ) {
        let committed = cx.log(self.id).committed().min(theirs.committed);
        if let Some(follower) = self.follower(with) {
            // We may have committed without one that is out of sync. Its last committed batch then stands for all before.
            let from = committed.saturating_sub(Offset::from(!follower.counts() && can_both_read(cx, with)));
            follower.matching = Some(Box::new(Matching {
                session,
                theirs,
                from,
                alike_until: from,
                shown: None,
                asked_from: None,
            }));
        }
    }

    /// Begins again without the committed batch, if a broker has been demoted since. Writes may need that follower.
    pub(super) fn review_matching(&mut self, cx: &mut Context) {
        for at in 0..self.followers.len() {
            let (with, matching) = (self.followers[at].broker, &mut self.followers[at].matching);
            let committed = cx.log(self.id).committed();
            let is_in_vain = |it: &mut Box<Matching>| {
                it.alike_until < committed.min(it.theirs.committed) && !can_both_read(cx, with)
            };
            if let Some(begun) = matching.take_if(is_in_vain) {
                self.begin_matching(cx, with, begun.session, begun.theirs);
                self.handle_shown(cx, with, begun.session, Fingerprints::default());
            }
        }
    }

    /// Batches that must be read from our disk wait in the link's backlog.
    pub(super) fn handle_shown(
        &mut self,
        cx: &mut Context,
        by: BrokerId,
        session: Session,
        shown: Fingerprints,
    ) {
        let id = self.id;
        let matching = self.follower(by).and_then(|follower| follower.matching.as_mut());
        let Some(matching) = matching.filter(|it| it.session == session) else { return };
        matching.shown = Some(shown);
        let is_at_hand =
            matching.alike_until >= matching.theirs.end || cx.log(id).is_in_memory(matching.alike_until);
        if !is_at_hand || !self.go_on_matching(cx, by) {
            mark!("replication: a leader reads from its disk to compare batches");
            cx.broker.links.peer(by).into_iter().for_each(|peer| peer.fall_behind(id));
        }
    }

    /// Returns `false` while our own batches load.
    pub(super) fn go_on_matching(&mut self, cx: &mut Context, with: BrokerId) -> bool {
        let id = self.id;
        let Some(follower) = self.follower(with) else { return true };
        let Some(mut matching) = follower.matching.take_if(|it| it.shown.is_some()) else { return true };
        let (session, theirs) = (matching.session, matching.theirs);
        match matching.go_on(cx, id, follower.counts()) {
            Finding::Alike => self.begin_session(cx, with, session, theirs),
            Finding::DifferFrom(offset) => {
                mark!("replication: a follower's batch is not found at the leader");
                self.part_with(cx, with, session, theirs, Some(offset));
            }
            Finding::NotShown if matching.asked_from == Some(matching.alike_until) => {}
            Finding::NotShown => {
                mark!("replication: a follower is asked to show more of its batches");
                cx.broker
                    .links
                    .send(with, &Message::ToFollower(session, FromLeader::Show(matching.alike_until)));
                (matching.shown, matching.asked_from) = (None, Some(matching.alike_until));
                follower.matching = Some(matching);
            }
            Finding::Loading => {
                follower.matching = Some(matching);
                return false;
            }
        }
        true
    }

    /// The follower's log is no prefix of ours: by its epoch entries, or else by the batch at `differs_from`.
    pub(super) fn part_with(
        &mut self,
        cx: &mut Context,
        follower: BrokerId,
        session: Session,
        theirs: Position,
        differs_from: Option<Offset>,
    ) {
        if self.must_yield(cx, follower, theirs, differs_from) {
            mark!("replication: a leader yields to a follower whose records it lacks");
            cx.note_reverted(self.id);
        } else {
            let mut history = cx.log(self.id).history_for(theirs.last.filter(|_| differs_from.is_none()));
            history.end = differs_from.unwrap_or(history.end);
            cx.broker.links.send(follower, &Message::ToFollower(session, FromLeader::Diverged(history)));
            self.note_compared(cx, follower);
        }
    }

    /// Whether a follower that could lead in our place has records that we must once have had. Only a machine that was put
    /// back with its memory, or a copy of what that wrote, goes on leading without them.
    pub(super) fn must_yield(
        &self,
        cx: &Context,
        to: BrokerId,
        theirs: Position,
        differs_from: Option<Offset>,
    ) -> bool {
        let could_lead =
            self.followers.iter().filter(|it| it.broker == to).any(|it| match it.replica_state {
                ReplicaState::Trusted => true,
                ReplicaState::Suspect => theirs.stamp.is_some() && !theirs.is_damaged,
                ReplicaState::Behind => false,
            });
        let (log, their_epoch) = (cx.log(self.id), theirs.last_committed.map(|it| it.epoch));
        let is_lacking =
            theirs.has_commit_beyond(log) || differs_from.is_some_and(|it| it < theirs.committed);
        let is_later = (their_epoch, theirs.committed) > (log.epoch_at(log.committed() - 1), log.committed());
        let parted_from =
            cx.image.election_history(self.id).and_then(|it| it.doubted_from(theirs.stamp.max(their_epoch)));
        let was_given_up = parted_from.is_some_and(|from| from < theirs.committed);
        could_lead && (theirs.stamp == Some(self.epoch) || is_lacking && is_later && !was_given_up)
    }
}

/// A broker that is demoted for its reads may still store writes.
fn can_both_read(cx: &Context, follower: BrokerId) -> bool {
    !cx.is_demoted(follower) && !cx.is_demoted(cx.me.id)
}

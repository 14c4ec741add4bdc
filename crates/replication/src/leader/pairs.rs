//! What a new leader makes of the [pairs](crate::pair) of earlier epochs: its own, and its followers'.
//!
//! - **Left alone, it has its pair pinned.** The other replica of the pair becomes the only other member of the in-sync set. All
//!   members have then synced those records, so they are committed.
//! - **It has no log cut on which the pair of a trusted follower may rest.** If that follower stays silent, it has the epoch
//!   renewed, which voids all pairs.
//! - **It makes way for a follower with records that may have been acknowledged,** since our machine may have been put back with
//!   its memory. That is seldom needed: any trusted replica that is sure, or the leader of that time, can deny that they were.

use std::time::Duration;

use shoal_base::{BrokerId, Moment, Offset, mark};
use shoal_metadata::{ElectionHistory, InSyncProposal, Pin, Purpose, ReplicaState, Task};
use shoal_storage::{Certainty, History};

use super::Leader;
use super::progress::Progress;
use crate::context::{Asked, Context};
use crate::message::{FromLeader, LastWrites, Message, Position, Session};
use crate::pair::Pair;
use crate::review::Asks;
use crate::timeouts::{NEW_SESSION, SLOW};

/// What a run of a follower has shown in this epoch.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Shown {
    Nothing,
    /// We hold all of its pair, or it has none.
    Covered,
    Beyond(Pair),
    /// It has restarted, and has records that we lack.
    Unsure,
    /// We lack what it knows to be committed.
    Committed,
}

/// A follower waits to be told where its log parts from ours.
pub struct Cut {
    pub session: Session,
    pub theirs: Position,
    pub history: History,
    /// A run has forgotten records of its own reign.
    pub shows_revert: bool,
    pub since: Moment,
}

impl Leader {
    pub(super) fn pinned(&self, cx: &Context) -> Offset {
        cx.image
            .election_history(self.id)
            .and_then(|it| it.pin)
            .map_or(0, |(_, end)| end.min(self.epoch_start))
    }

    /// To be called while no proposal stands.
    pub(super) fn review_loneliness(&mut self, cx: &mut Context, lags: &[Duration]) {
        let log = cx.log(self.id);
        if log.committed() >= log.acknowledged_within().min(self.epoch_start)
            || self.own.records.synced.is_none()
        {
            return;
        }
        let (with, election_history) = (self.pair.map(|pair| pair.with), cx.image.election_history(self.id));
        // One that could lead in our place keeps its state, since it may be we who are cut off.
        let is_of_no_help = |(it, &lag): (&Progress, &Duration)| {
            let is_spare = it.replica_state == ReplicaState::Suspect
                || cx.is_demoted(it.broker)
                || Some(it.broker) == with;
            !it.is_in_sync() || !it.live || is_spare && lag >= NEW_SESSION
        };
        if !self.followers.iter().zip(lags).all(is_of_no_help) {
            return;
        }
        if election_history.is_some_and(|it| it.was_forced_in(self.epoch)) {
            mark!("replication: a forced leader serves its whole log alone");
            return self.commit(cx, self.epoch_start);
        }
        let is_valid = |pair: &Pair| {
            pair.matters_to(log)
                && Some(pair.epoch) >= election_history.and_then(|it| it.pairs_from)
                && cx.image.is_current(pair.with, pair.run)
                && !cx.image.is_gone(pair.with)
        };
        let Some(pair) = self.pair.filter(is_valid) else { return };
        self.propose_with(cx, pair.with, Purpose::Pin(Pin { paired_in: pair.epoch, end: pair.end }));
    }

    fn propose_with(&mut self, cx: &Context, broker: BrokerId, purpose: Purpose) {
        // Writes wait for whoever has been proposed until a controller has answered.
        let Some(other) = self.follower(broker).filter(|_| cx.controller.is_some()) else { return };
        other.joining = !other.is_in_sync();
        let members = [(cx.me.id, cx.me.incarnation), (broker, other.incarnation)].into_iter().collect();
        self.proposal =
            Some(Box::new(InSyncProposal { partition: self.id, version: self.version, members, purpose }));
        self.asked = Asked::default();
    }

    /// If it would on the strength of that log's length, the batches must be compared first. A reverted machine may have
    /// written others at our offsets.
    pub(super) fn would_make_way_for(&self, cx: &Context, broker: BrokerId, theirs: Position) -> bool {
        let mut unproven = self
            .followers
            .iter()
            .filter(|it| it.shown == Shown::Unsure || it.replica_state != ReplicaState::Trusted);
        unproven.any(|it| {
            it.broker == broker
                && self.may_hold_acknowledged(cx, it, theirs)
                && self.could_succeed(cx, it, theirs)
        })
    }

    /// Tells those followers to cut their logs that need wait no longer.
    pub(super) fn release_cuts(&mut self, cx: &mut Context) {
        for at in 0..self.followers.len() {
            let follower = &self.followers[at];
            let Some(cut) = &follower.cut else { continue };
            let is_undenied = self.may_hold_acknowledged(cx, follower, cut.theirs);
            if self.resting_on(cx, follower.broker).next().is_none()
                && !(is_undenied && self.could_succeed(cx, follower, cut.theirs))
            {
                let follower = &mut self.followers[at];
                let Cut { session, theirs, history, shows_revert, .. } =
                    *follower.cut.take().expect("it waits");
                let set_aside = match theirs.last_writes {
                    LastWrites::NotAcknowledged => None,
                    _ if shows_revert => Some(Certainty::Uncertain),
                    _ => (is_undenied && !theirs.is_full).then_some(Certainty::Unconfirmed),
                };
                let diverged = FromLeader::Diverged { history, set_aside };
                cx.links.send(follower.broker, &Message::ToFollower(session, diverged));
                self.note_compared(cx, self.followers[at].broker);
            }
        }
    }

    /// Turns to the controller for a cut that waits in vain.
    pub(super) fn review_cuts(&mut self, cx: &mut Context, asks: &mut Asks) {
        self.release_cuts(cx);
        let waiting =
            || self.followers.iter().filter(|it| it.live).filter_map(|it| Some((it, it.cut.as_ref()?)));
        let Some(since) = waiting().map(|(_, cut)| cut.since).min() else { return };
        let may_call = |it: &Progress| {
            it.live
                && it.replica_state == ReplicaState::Trusted
                && it.cut.is_none()
                && it.shown != Shown::Covered
        };
        if self.proposal.is_some() || self.followers.iter().any(may_call) && cx.clock.since(since) < SLOW {
            return;
        }
        let successor = waiting().find(|(it, cut)| {
            self.may_hold_acknowledged(cx, it, cut.theirs) && self.could_succeed(cx, it, cut.theirs)
        });
        if let Some((successor, _)) = successor {
            self.propose_with(cx, successor.broker, Purpose::MakeWay);
        } else if self.asked.again(cx) {
            mark!("replication: a leader has pairs voided, in order to have a log cut");
            asks.renewals.push((self.id, self.epoch));
        }
    }

    /// The followers that could lead, and may take this broker's log for the second copy of records that we lack.
    fn resting_on(&self, cx: &Context, broker: BrokerId) -> impl Iterator<Item = &Progress> + use<'_> {
        let are_void = cx.image.election_history(self.id).and_then(|it| it.pairs_from) >= Some(self.epoch);
        let may_rest = move |it: &&Progress| match it.shown {
            _ if are_void || it.broker == broker || it.replica_state != ReplicaState::Trusted => false,
            Shown::Nothing | Shown::Committed => true,
            Shown::Covered | Shown::Unsure => false,
            Shown::Beyond(pair) => pair.with == broker,
        };
        self.followers.iter().filter(may_rest)
    }

    /// Whether records that the follower is to cut may have been committed with a copy of ours that has since gone back.
    fn may_hold_acknowledged(&self, cx: &Context, follower: &Progress, theirs: Position) -> bool {
        let election_history = cx.image.election_history(self.id);
        let covered = || self.followers.iter().filter(|it| it.shown == Shown::Covered);
        let is_denied = |pair: Pair| {
            let is_void = Some(pair.epoch) < election_history.and_then(|it| it.pairs_from);
            self.pair.map(Pair::rank) >= Some(pair.rank())
                || covered().any(|it| (it.broker, it.incarnation) == (pair.with, pair.run))
                || (pair.with, pair.run) == (cx.me.id, cx.me.incarnation) && is_void
        };
        match follower.shown {
            _ if covered().any(|it| it.replica_state == ReplicaState::Trusted) => false,
            Shown::Nothing | Shown::Covered | Shown::Committed => false,
            Shown::Beyond(pair) if is_denied(pair) => false,
            Shown::Beyond(_) if follower.replica_state == ReplicaState::Trusted => true,
            _ if theirs.has_written_over(cx.log(self.id)) => false,
            // Its log would have outranked ours in an election, so it holds all that is committed.
            Shown::Beyond(_) | Shown::Unsure => {
                let is_current = |it: &ElectionHistory| {
                    it.doubted_from(theirs.stamp).is_none()
                        && (theirs.stamp == self.committed_within.0
                            || theirs.stamp >= it.pin.map(|(epoch, _)| epoch))
                };
                (theirs.stamp, theirs.end) > self.committed_within
                    && theirs.stamp == theirs.last.map(|it| it.epoch).filter(|&it| it < self.epoch)
                    && election_history.is_none_or(is_current)
            }
        }
    }

    /// One that is not trusted must need nothing else before it could be vouched for.
    fn could_succeed(&self, cx: &Context, follower: &Progress, theirs: Position) -> bool {
        let log = cx.log(self.id);
        let is_level = !theirs.is_damaged
            && (theirs.start >= log.start()
                && theirs.purged >= log.purged()
                && theirs.promised >= log.promised())
            && theirs.provenance.generation.is_shared_with(log.generation());
        cx.may(follower.broker, Task::Lead)
            && !theirs.is_full
            && (follower.replica_state == ReplicaState::Trusted || is_level)
    }
}

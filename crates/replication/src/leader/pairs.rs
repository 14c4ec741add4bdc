//! What a new leader makes of the [pairs](crate::pair) of earlier epochs: its own, and its followers'.
//!
//! - **Left alone, it has its pair pinned.** The other replica of the pair becomes the only other member of the in-sync set. All
//!   members have then synced those records, so they are committed.
//! - **It has no log cut on which the pair of a trusted follower may rest.** If that follower stays silent, it has the epoch
//!   renewed, which voids all pairs.
//! - **It makes way for a trusted follower whose pair it lacks,** unless the leader of that time denies having committed it.
//!   Those records may have been acknowledged, and our machine been put back with its memory.

use std::time::Duration;

use shoal_base::{BrokerId, Moment, Offset, mark};
use shoal_metadata::{InSyncProposal, Pin, Standing, Task};
use shoal_storage::History;

use super::Leader;
use super::progress::Progress;
use crate::context::{Asked, Context};
use crate::message::{FromLeader, Message, Session};
use crate::pair::Pair;
use crate::patience::{NEW_SESSION, SLOW};
use crate::review::Asks;

/// What a run of a follower has shown in this epoch.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Shown {
    Nothing,
    /// We hold all of its pair, or it has none.
    Covered,
    Beyond(Pair),
    /// We lack what it knows to be committed.
    Committed,
}

/// A follower waits to be told where its log parts from ours.
pub struct Cut {
    pub session: Session,
    pub history: History,
    pub since: Moment,
}

impl Leader {
    pub(super) fn pinned(&self, cx: &Context) -> Offset {
        cx.image.lineage(self.id).and_then(|it| it.pin).map_or(0, |(_, end)| end.min(self.epoch_start))
    }

    /// To be called while no proposal stands.
    pub(super) fn review_loneliness(&mut self, cx: &mut Context, lags: &[Duration]) {
        let log = cx.log(self.id);
        if log.committed() >= log.acknowledged_within().min(self.epoch_start)
            || self.own.records.synced.is_none()
        {
            return;
        }
        let (with, lineage) = (self.pair.map(|pair| pair.with), cx.image.lineage(self.id));
        // One that could lead in our place keeps its standing, since it may be we who are cut off.
        let is_of_no_help = |(it, &lag): (&Progress, &Duration)| {
            let is_spare =
                it.standing == Standing::Suspect || cx.is_demoted(it.broker) || Some(it.broker) == with;
            !it.is_in_sync() || !it.live || is_spare && lag >= NEW_SESSION
        };
        if !self.followers.iter().zip(lags).all(is_of_no_help) {
            return;
        }
        if lineage.is_some_and(|it| it.was_forced_in(self.epoch)) {
            mark!("replication: a forced leader serves its whole log alone");
            return self.commit(cx, self.epoch_start);
        }
        let is_valid = |pair: &Pair| {
            pair.matters_to(log)
                && Some(pair.epoch) >= lineage.and_then(|it| it.pairs_from)
                && cx.image.is_current(pair.with, pair.run)
                && !cx.image.is_gone(pair.with)
        };
        // Writes wait for whoever has been proposed until a controller has answered.
        let Some(pair) = self.pair.filter(is_valid).filter(|_| cx.controller.is_some()) else { return };
        let Some(other) = self.follower(pair.with) else { return };
        other.joining = !other.is_in_sync();
        let members = [(cx.me.id, cx.me.incarnation), (pair.with, pair.run)].into_iter().collect();
        let pin = Some(Pin { paired_in: pair.epoch, end: pair.end });
        self.proposal =
            Some(Box::new(InSyncProposal { partition: self.id, version: self.version, members, pin }));
        self.asked = Asked::default();
    }

    /// Tells those followers to cut their logs that need wait no longer.
    pub(super) fn release_cuts(&mut self, cx: &mut Context) {
        for at in 0..self.followers.len() {
            let follower = &self.followers[at];
            if follower.cut.is_some()
                && self.resting_on(cx, follower.broker).next().is_none()
                && self.undenied_pair(cx, follower).is_none()
            {
                let follower = &mut self.followers[at];
                let Cut { session, history, .. } = *follower.cut.take().expect("it waits");
                cx.links.send(follower.broker, &Message::ToFollower(session, FromLeader::Diverged(history)));
            }
        }
    }

    /// Turns to the controller for a cut that waits in vain.
    pub(super) fn review_cuts(&mut self, cx: &Context, asks: &mut Asks) {
        for follower in &self.followers {
            let Some(cut) = follower.cut.as_ref().filter(|_| follower.live) else { continue };
            let is_silent = |it: &Progress| !it.live || cx.clock.since(cut.since) >= SLOW;
            if let Some(pair) = self.undenied_pair(cx, follower) {
                if self.other_of(pair).is_none_or(is_silent) && self.asked_for_cut.again(cx) {
                    asks.successors.push((self.id, self.epoch, follower.broker));
                }
            } else if self
                .resting_on(cx, follower.broker)
                .any(|it| is_silent(it) && self.undenied_pair(cx, it).is_none())
                && self.asked_for_cut.again(cx)
            {
                mark!("replication: a leader has pairs voided, in order to have a log cut");
                asks.renewals.push((self.id, self.epoch));
            }
        }
    }

    /// The followers that could lead, and may take this broker's log for the second copy of records that we lack.
    fn resting_on(&self, cx: &Context, broker: BrokerId) -> impl Iterator<Item = &Progress> + use<'_> {
        let are_void = cx.image.lineage(self.id).and_then(|it| it.pairs_from) >= Some(self.epoch);
        let may_rest = move |it: &&Progress| match it.shown {
            _ if are_void || it.broker == broker || it.standing != Standing::Trusted => false,
            Shown::Nothing | Shown::Committed => true,
            Shown::Covered => false,
            Shown::Beyond(pair) => pair.with == broker,
        };
        self.followers.iter().filter(may_rest)
    }

    /// The pair of a follower that waits to be cut and could lead instead, if it may have been committed without us.
    fn undenied_pair(&self, cx: &Context, follower: &Progress) -> Option<Pair> {
        let Shown::Beyond(pair) = follower.shown else { return None };
        let is_void = Some(pair.epoch) < cx.image.lineage(self.id).and_then(|it| it.pairs_from);
        let is_denied = self.pair.map(Pair::rank) >= Some(pair.rank())
            || self.other_of(pair).is_some_and(|it| it.shown == Shown::Covered)
            || (pair.with, pair.run) == (cx.me.id, cx.me.incarnation) && is_void;
        let could_lead = follower.standing == Standing::Trusted && cx.may(follower.broker, Task::Lead);
        (follower.cut.is_some() && could_lead && !is_denied).then_some(pair)
    }

    fn other_of(&self, pair: Pair) -> Option<&Progress> {
        self.followers.iter().find(|it| (it.broker, it.incarnation) == (pair.with, pair.run))
    }
}

//! Lets followers begin a write's second round before the leader could ask them to.
//!
//! A record is committed once every replica that counts has synced it. A leader that has synced it says so, and thereby
//! *delegates* the commit: a follower then [finds out the rest](crate::early_commit) without it.
//!
//! - With one follower, that needs only its own sync, and a write takes one round trip.
//! - Two followers are *paired*, and tell each other of their syncs. A write then takes one and a half. The leader still tells
//!   both of its high watermark, so a missing or slow link between them costs nothing but that gain.
//!
//! The leader may never learn whether a follower has used a delegation. So it takes all that it has delegated to be committed
//! when it vouches for a replica, makes way for one, or cuts its log. `shoal_model::replicas` checks these rules, and
//! `journal/early-commits.md` has the measurements.

use shoal_base::{Offset, Version, mark};
use shoal_metadata::ReplicaState;

use super::Leader;
use super::progress::{Feed, Progress};
use crate::context::Context;
use crate::message::{Fellow, FromLeader, Message, Session};

#[derive(Default)]
pub struct Delegation {
    /// A follower may have committed the log this far, though our high watermark is lower.
    pub until: Offset,
    /// Numbers the pairings of this epoch.
    pairings: u32,
}

/// The followers that count, each with its place among all followers and its session.
enum Delegates {
    None,
    One((usize, Session)),
    Two([(usize, Session); 2]),
}

impl Leader {
    /// Nothing is delegated while a follower waits to be vouched for, so that what it must reach stands still.
    fn delegates(&self, cx: &Context) -> Delegates {
        if cx.image.version < Version::V12 || self.followers.isr_size() < self.followers.safe_isr {
            return Delegates::None;
        }
        let counted = self.followers.iter().enumerate().filter(|(_, it)| it.counts());
        let mut sessions = counted.map(|(at, it)| Some((at, it.session_to_delegate_in()?)));
        match (sessions.next(), sessions.next(), sessions.next()) {
            (Some(Some(one)), None, _) => Delegates::One(one),
            (Some(Some(one)), Some(Some(other)), None) if self.is_worth_pairing([one.0, other.0]) => {
                Delegates::Two([one, other])
            }
            _ => Delegates::None,
        }
    }

    /// Their words take packets, for which a broker that has lately been slow may have no room.
    fn is_worth_pairing(&self, places: [usize; 2]) -> bool {
        places.iter().all(|&at| self.followers[at].may_take_on_work)
    }

    /// To be called before a batch is pushed, so that each follower knows whom to tell by the time that it has synced it.
    pub(super) fn review_pairing(&mut self, cx: &mut Context) {
        let pair = match self.delegates(cx) {
            Delegates::Two(pair) if self.are_paired(pair) => return,
            Delegates::Two(pair) => Some(pair),
            Delegates::None | Delegates::One(_) => None,
        };
        for follower in self.followers.iter_mut() {
            if let Some((session, _)) = follower.pairing.take() {
                cx.broker.links.send(follower.broker, &Message::ToFollower(session, FromLeader::Pair(None)));
            }
        }
        let Some([one, other]) = pair else { return };
        self.delegation.pairings += 1;
        let pairing = self.delegation.pairings;
        for ((at, session), (fellow_at, fellows_session)) in [(one, other), (other, one)] {
            let fellow = Fellow {
                broker: self.followers[fellow_at].broker,
                attempt: fellows_session.attempt,
                pairing,
            };
            self.followers[at].pairing = Some((session, pairing));
            let message = Message::ToFollower(session, FromLeader::Pair(Some(fellow)));
            cx.broker.links.send(self.followers[at].broker, &message);
        }
    }

    fn are_paired(&self, pair: [(usize, Session); 2]) -> bool {
        pair.iter()
            .all(|&(at, session)| self.followers[at].pairing == Some((session, self.delegation.pairings)))
    }

    /// Our disk has the log this far.
    pub(super) fn delegate(&mut self, cx: &mut Context, synced: Offset) {
        assert!(Some(synced) <= self.own.records.synced, "a leader delegates only what it has synced");
        if synced <= self.epoch_start || (Some(self.epoch), synced) <= self.committed_within {
            return;
        }
        match self.delegates(cx) {
            Delegates::One((at, session)) => {
                let follower = &mut self.followers[at];
                let Some(peer) = cx.broker.links.peer(follower.broker) else { return };
                peer.send_second_round(cx.now.at, session, FromLeader::Delegated(synced));
                (follower.delegated, follower.may_have_committed) = (synced, synced);
            }
            Delegates::Two(pair) if self.are_paired(pair) => {
                for (at, session) in pair {
                    let message = Message::ToFollower(session, FromLeader::DelegatedToPair(synced));
                    cx.broker.links.send(self.followers[at].broker, &message);
                    self.followers[at].may_have_committed = synced;
                }
            }
            Delegates::None | Delegates::Two(_) => return,
        }
        self.delegation.until = synced;
        self.committed_within = (Some(self.epoch), synced);
    }

    /// For a high watermark that a follower has saved, whose log has proved to be a prefix of ours. In a new session it serves
    /// that to its readers, who must not get ahead of ours.
    pub(super) fn learn_early_commit(&mut self, cx: &mut Context, theirs: Offset) {
        let committed = theirs.min(self.delegation.until);
        if committed > self.epoch_start.max(cx.log(self.id).committed()) {
            mark!("replication: a leader learns of a commit from a follower");
            self.commit(cx, committed);
            self.writes.note_commit(committed);
        }
    }

    /// How far any follower can have committed. None can have passed this one, which has no room for more. But a suspect may
    /// have had more than it has now.
    pub(super) fn early_commits_within(&self, full: &Progress) -> Offset {
        let furthest = self.followers.iter().map(|it| it.may_have_committed).max().unwrap_or(0);
        match (full.replica_state, &full.feed) {
            (
                ReplicaState::Trusted,
                &Feed::Streaming { sent: end, .. }
                | &Feed::Ended { sent: end, .. }
                | &Feed::Unfit { end, .. },
            ) => furthest.min(end).min(full.unstored_from.unwrap_or(end)),
            _ => furthest,
        }
    }
}

impl Progress {
    fn session_to_delegate_in(&self) -> Option<Session> {
        let Feed::Streaming { session, .. } = self.feed else { return None };
        (self.replica_state == ReplicaState::Trusted && !self.is_full).then_some(session)
    }
}

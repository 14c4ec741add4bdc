//! Moving the voters, one at a time, without ever costing the quorum.
//!
//! A newcomer that sat down as a suspect would raise the number of voters needed without adding to those
//! that count. So it is first invited: it syncs the state that holds its registration, and says when it has.
//!
//! Going from two voters to three takes a second entry. A voter may have stored the first without learning that it
//! committed, and so still count among two. Those two share only one voter with a majority of the three, and that one
//! may have a forgetful disk. So the newcomer is on probation, and nothing is decided without both old voters, until
//! the second entry has committed. Whoever stores that entry also stores that the first committed.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use shoal_base::{BrokerId, Incarnation, Moment, Sender, mark};

use super::{Consensus, HEARTBEAT};
use crate::listed;
use crate::message::Body;
use crate::state::{Anchors, Change, State, VoterAddress, unpack};

#[derive(Default)]
pub struct MembershipChange {
    pub wanted: Vec<BrokerId>,
    /// When each newcomer last said that it was ready.
    ready: BTreeMap<BrokerId, (Sender, Moment)>,
    next_invitation: Moment,
    /// A voter that still answers and is to leave, with the first round of heartbeats since that was chosen.
    leaver: Option<(BrokerId, u64)>,
}

enum Move {
    Leave(BrokerId),
    Join(Sender),
}

impl Consensus {
    pub fn want_voters(&mut self, wanted: Vec<BrokerId>) {
        if let Some(leadership) = &mut self.leadership {
            leadership.membership_change.ready.retain(|id, _| wanted.contains(id));
            leadership.membership_change.wanted = wanted;
        }
    }

    pub fn invite(&mut self, now: Moment, state: &State, out: &mut Vec<(SocketAddr, Body)>) {
        let membership_change = self.leadership.as_mut().map(|leadership| &mut leadership.membership_change);
        let Some(membership_change) = membership_change.filter(|it| now >= it.next_invitation) else {
            return;
        };
        let newcomers = membership_change.wanted.iter().filter(|id| !self.voters.contains(id));
        for broker in newcomers.filter_map(|id| state.image.broker(*id)) {
            out.push((broker.registration.peer_address, Body::Invite { to: broker.incarnation() }));
            membership_change.next_invitation = now + HEARTBEAT;
        }
    }

    /// `commit` is the inviting leader's. Returns whether we would count in full from our first vote on.
    pub fn handle_invitation(&mut self, now: Moment, to: Incarnation, commit: u64, state: &State) -> bool {
        if to != self.me.incarnation || !state.image.is_current(self.me.id, to) {
            return false;
        }
        self.leaders_commit = self.leaders_commit.max(commit);
        if self.registered.is_none() {
            (self.past.is_copy, self.past.is_first) = (false, false);
            self.writer.note_new_log();
            self.registered = Some((state.index(), self.writer.lsn()));
        }
        self.is_trusted() && self.is_willing(now)
    }

    /// A newcomer has caught up if entries that we still hold take it the rest of the way.
    pub fn handle_ready(&mut self, now: Moment, from: Sender, applied: u64) {
        if let Some(leadership) = &mut self.leadership
            && leadership.membership_change.wanted.contains(&from.id)
            && applied >= self.raft.store().base().index
        {
            leadership.membership_change.ready.insert(from.id, (from, now));
        }
    }

    /// One step towards the wanted voters, for which any anchors are lifted first, or else towards the
    /// wanted anchors. No change begins while a voter is leaving: it would count on that voter's answers. One that
    /// is half done goes on, since there can be no anchors until it ends, and that voter stays for it.
    pub(super) fn move_voters(&mut self, now: Moment, state: &State) {
        if state.on_probation.is_some() {
            mark!("quorum: a third voter ends its probation");
            self.propose(now, &Change::Voters(state.voters.clone()));
            return;
        }
        let mut seats = state.voters.clone();
        let mut relied_on = self.voters.clone();
        let may_move = self.is_amid_change()
            || !self.is_a_voter_leaving(now, state) && !self.is_a_voter_returning(now, state);
        let asked =
            self.leadership.as_mut().and_then(|leadership| leadership.membership_change.leaver.take());
        match self.next_move(now, state).filter(|_| may_move) {
            None => return self.move_anchors(now, state, false),
            Some(_) if self.anchors != Anchors::None => return self.move_anchors(now, state, true),
            Some(Move::Leave(id)) if id == self.me.id => return self.hand_over(now, state),
            Some(Move::Leave(id)) => {
                seats.retain(|seat| seat.id != id);
                relied_on.retain(|voter| *voter != id);
                if self.answers(now, id) && !self.can_spare(now, id, &relied_on, asked) {
                    return;
                }
            }
            Some(Move::Join(run)) => seats.push(VoterAddress { id: run.id, address: run.address }),
        }
        if self.is_followed(now, &relied_on, self.lately()) {
            tracing::info!(voters = listed(seats.iter().map(|seat| seat.id)), "changing the voters");
            self.propose(now, &Change::Voters(seats));
        }
    }

    /// Whether enough of the `rest` have answered since this leaver was chosen. Their earlier answers may be the last
    /// words of the dead, and then the majority needs the leaver.
    fn can_spare(
        &mut self,
        now: Moment,
        id: BrokerId,
        rest: &[BrokerId],
        asked: Option<(BrokerId, u64)>,
    ) -> bool {
        let leadership = self.leadership.as_mut().expect("only the leader moves the voters");
        let round =
            asked.filter(|(leaver, _)| *leaver == id).map_or_else(|| leadership.beat_at_once(now), |it| it.1);
        let is_confirmed = self.round_confirmed_by(rest) >= round;
        self.leadership.as_mut().expect("we lead").membership_change.leaver =
            (!is_confirmed).then_some((id, round));
        is_confirmed
    }

    /// Its registration is on its way, and may end the reason for a change.
    fn is_a_voter_returning(&self, now: Moment, state: &State) -> bool {
        self.peers.values().any(|it| {
            now - it.met < self.lately() && !state.image.is_current(it.sender.id, it.sender.incarnation)
        })
    }

    /// Whether our log ends with the removal of one of two voters. If that has committed, the other has gone on without us.
    pub(super) fn may_have_left_one_alone(&self) -> bool {
        let unapplied =
            (self.committed + 1..=self.log().end().index).filter_map(|index| self.log().entry(index));
        let mut changes = unapplied.filter_map(|entry| unpack(&entry.data).ok());
        self.voters.len() == 2 && changes.any(|it| matches!(it, Change::Voters(seats) if seats.len() == 1))
    }

    /// There are four or six voters only between the two steps of a change.
    pub(super) fn is_amid_change(&self) -> bool {
        matches!(self.voters.len(), 4 | 6)
    }

    /// Nobody leaves until a replacement is ready. A silent voter then goes before the newcomer comes, so
    /// that the quorum never rests on the newcomer; one that answers goes after, and we go last.
    fn next_move(&self, now: Moment, state: &State) -> Option<Move> {
        let leadership = self.leadership.as_ref().filter(|it| !it.membership_change.wanted.is_empty())?;
        let MembershipChange { wanted, ready, .. } = &leadership.membership_change;
        let newcomer = ready.values().find(|(run, at)| {
            now - *at < self.lately()
                && !self.voters.contains(&run.id)
                && state.image.is_current(run.id, run.incarnation)
        });
        let answers = |id| self.answers(now, id);
        let unwanted = self.voters.iter().copied().filter(|id| !wanted.contains(id));
        let leaver = unwanted.min_by_key(|id| (answers(*id), *id == self.me.id)).filter(|&id| {
            let (seats, needed) = (self.voters.len(), wanted.len());
            match newcomer {
                None => seats > needed,
                Some(_) => id != self.me.id && (seats > needed || (seats == needed && !answers(id))),
            }
        });
        leaver.map(Move::Leave).or(newcomer.map(|(run, _)| Move::Join(*run)))
    }
}

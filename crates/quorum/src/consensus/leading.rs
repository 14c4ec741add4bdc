//! The Raft leader's chores: heartbeats, the commit index, and leaving in time.

use std::collections::BTreeMap;
use std::time::Duration;

use raft::{Progress, eraftpb};
use shoal_base::failover::{CONTROLLER_ABANDONED, CONTROLLER_IGNORED};
use shoal_base::{BrokerId, Moment};
use shoal_metadata::BrokerState;

use super::anchoring::Knocks;
use super::counting::{Electorate, Vote};
use super::membership_change::MembershipChange;
use super::translate::raft_id;
use super::{APPENDS_IN_FLIGHT, Consensus, HEARTBEAT};
use crate::message::Rpc;
use crate::state::{Anchors, Change, State, pack};

/// Proposals pause this long for each attempt to hand over, so that the successor's log stays whole.
const HANDOVER_PAUSE: Duration = Duration::from_millis(200);
const HANDOVER_RETRY: Duration = Duration::from_millis(500);
/// However many reads are in a hurry, heartbeats are this far apart.
const HURRIED_HEARTBEAT: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct Leadership {
    /// Silence from before this is held against nobody.
    listening_since: Moment,
    last_heartbeat: Moment,
    next_heartbeat: Moment,
    answered: BTreeMap<BrokerId, Moment>,
    /// Numbers the heartbeats. With it, an answer shows that a voter still followed us after a given moment.
    pub round: u64,
    rounds_heard: BTreeMap<BrokerId, u64>,
    /// The first round since we last met a new run. All who have answered it were alive when it was sent.
    muster: u64,
    pub membership_change: MembershipChange,
    pub knocks: Knocks,
    paused_until: Option<Moment>,
    next_handover: Moment,
    handovers: usize,
}

impl Leadership {
    pub fn deadline(&self) -> Moment {
        self.next_heartbeat
    }

    /// Brings the next round of heartbeats forward, and returns its number.
    pub fn beat_at_once(&mut self, now: Moment) -> u64 {
        self.next_heartbeat = now;
        self.round + 1
    }

    pub fn excuse_silence(&mut self, now: Moment) {
        self.listening_since = now;
    }

    pub fn has_listened(&self, now: Moment, at_least: Duration) -> bool {
        now - self.listening_since >= at_least
    }

    pub fn has_heard(&self, now: Moment, id: BrokerId, within: Duration) -> bool {
        self.answered.get(&id).is_some_and(|at| now - *at < within)
    }
}

impl Consensus {
    pub fn leading(&self) -> Option<u64> {
        self.leadership.as_ref().map(|_| self.raft.term)
    }

    pub fn can_propose(&self) -> bool {
        self.leadership.as_ref().is_some_and(|leadership| leadership.paused_until.is_none())
            && self.raft.raft_log.applied == self.log().end().index
    }

    pub fn propose(&mut self, now: Moment, change: &Change) -> u64 {
        assert!(self.can_propose(), "one decision is in flight at a time, and only the leader's");
        let entry = eraftpb::Entry { data: pack(change), ..Default::default() };
        self.drive(now, |raft| {
            assert!(raft.append_entry(&mut [entry]), "we set no limit on uncommitted entries");
            raft.bcast_append();
        });
        self.log().end().index
    }

    /// How far a voter's log is known to reach.
    pub fn reach_of(&self, id: BrokerId) -> Option<u64> {
        if id == self.me.id {
            return Some(self.log().end().index);
        }
        self.leadership.as_ref()?;
        Some(self.raft.prs().get(raft_id(id))?.matched).filter(|matched| *matched > 0)
    }

    /// Whether we lead, and enough voters have just said so.
    pub fn is_confirmed(&self, now: Moment) -> bool {
        self.is_followed(now, &self.voters, self.lately())
    }

    /// The first round of heartbeats that has yet to be sent.
    pub fn next_round(&self) -> u64 {
        self.leadership.as_ref().map_or(0, |leadership| leadership.round) + 1
    }

    pub fn hurry_next_round(&mut self, due: Moment) {
        if let Some(leadership) = &mut self.leadership {
            leadership.next_heartbeat =
                leadership.next_heartbeat.min(due.max(leadership.last_heartbeat + HURRIED_HEARTBEAT));
        }
    }

    /// The last round that enough voters have answered. No later term had a leader when it was sent.
    pub fn confirmed_round(&self) -> u64 {
        self.round_confirmed_by(&self.voters)
    }

    pub(super) fn round_confirmed_by(&self, voters: &[BrokerId]) -> u64 {
        let Some(leadership) = &self.leadership else { return 0 };
        self.reached_by_enough(voters, |id| self.round_heard_by(leadership, id))
    }

    fn round_heard_by(&self, leadership: &Leadership, id: BrokerId) -> u64 {
        if id == self.me.id { u64::MAX } else { leadership.rounds_heard.get(&id).copied().unwrap_or(0) }
    }

    /// The highest index or round that enough have reached: of the trusted, or of those who have answered the muster.
    fn reached_by_enough(&self, voters: &[BrokerId], reached: impl Fn(BrokerId) -> u64) -> u64 {
        let Some(leadership) = &self.leadership else { return 0 };
        let among = |gone, counts: &dyn Fn(BrokerId) -> bool| {
            let held = voters.iter().filter(|id| counts(**id)).map(|&id| (self.vote_of(id), reached(id)));
            Electorate { voters, ..self.electorate(gone) }.held_by_enough(&Vec::from_iter(held))
        };
        among(&[], &|id| self.trusts(id))
            .max(among(&self.gone(), &|id| self.round_heard_by(leadership, id) >= leadership.muster))
    }

    pub(super) fn is_followed(&self, now: Moment, voters: &[BrokerId], within: Duration) -> bool {
        self.is_followed_under(&self.anchors, now, voters, within)
    }

    pub(super) fn is_followed_under(
        &self,
        anchors: &Anchors,
        now: Moment,
        voters: &[BrokerId],
        within: Duration,
    ) -> bool {
        Electorate { voters, anchors, gone: &self.gone() }.is_enough(&self.followers(now, voters, within))
    }

    pub(super) fn needs_no_excuses(&self, now: Moment) -> bool {
        self.electorate(&[]).is_enough(&self.writing_followers(now))
    }

    /// A voter that cannot write still answers heartbeats, so we would keep the office and commit nothing. Only
    /// voters without a leader note an absence, which an operator can then excuse.
    fn lacks_only_an_excuse(&self, now: Moment) -> bool {
        let stuck = Vec::from_iter(self.voters.iter().copied().filter(|&id| self.is_stuck(id)));
        let suffice_without =
            |gone: &[BrokerId]| self.electorate(gone).is_enough(&self.writing_followers(now));
        !stuck.is_empty()
            && self.is_confirmed(now)
            && !suffice_without(&self.gone())
            && suffice_without(&[self.gone(), stuck].concat())
    }

    fn writing_followers(&self, now: Moment) -> Vec<Vote> {
        let mut followers = self.followers(now, &self.voters, self.lately());
        followers.retain(|vote| !self.is_stuck(vote.from));
        followers
    }

    /// Those of these voters that have answered us lately, with ourselves. None unless we lead.
    fn followers(&self, now: Moment, voters: &[BrokerId], within: Duration) -> Vec<Vote> {
        let Some(leadership) = &self.leadership else { return Vec::new() };
        let follows = |id: &&BrokerId| **id == self.me.id || leadership.has_heard(now, **id, within);
        voters.iter().filter(follows).map(|id| self.vote_of(*id)).collect()
    }

    /// Whether this voter is ourselves, or has just answered us as its leader.
    pub(super) fn answers(&self, now: Moment, id: BrokerId) -> bool {
        id == self.me.id || self.leadership.as_ref().is_some_and(|it| it.has_heard(now, id, self.lately()))
    }

    /// Replaces the commit index that raft-rs has worked out from a bare majority.
    pub(super) fn lead(&mut self, now: Moment) {
        if self.leadership.is_none() {
            tracing::info!(term = self.raft.term, "elected controller");
            self.election.note_elected(now);
            let next_heartbeat = now + HEARTBEAT;
            self.leadership =
                Some(Leadership { listening_since: now, next_heartbeat, ..Leadership::default() });
        }
        let matched = |id| self.raft.prs().get(raft_id(id)).map_or(0, |progress| progress.matched);
        let held = self.log().position(self.reached_by_enough(&self.voters, matched));
        self.raft.raft_log.committed = self.committed;
        if let Some(held) = held.filter(|held| held.term == self.raft.term && held.index > self.committed) {
            self.raft.raft_log.committed = held.index;
            self.leaders_commit = held.index;
            self.raft.bcast_append();
        }
    }

    /// Forgets what an earlier run of this voter answered, and asks the others whether theirs still live.
    pub(super) fn probe_afresh(&mut self, now: Moment, id: BrokerId) {
        let leadership = self.leadership.as_mut().expect("only a leader probes");
        leadership.rounds_heard.remove(&id);
        leadership.muster = leadership.beat_at_once(now);
        let fresh = Progress::new(self.log().end().index + 1, APPENDS_IN_FLIGHT.get());
        self.drive(now, |raft| {
            *raft.mut_prs().get_mut(raft_id(id)).expect("peers are voters") = fresh;
            raft.send_append(raft_id(id));
        });
    }

    pub(super) fn note_answer(&mut self, now: Moment, from: BrokerId, answer: &Rpc) {
        let Some(leadership) = &mut self.leadership else { return };
        leadership.answered.insert(from, now);
        if let Rpc::HeartbeatHeard { round } = *answer {
            let heard = leadership.rounds_heard.entry(from).or_default();
            *heard = round.min(leadership.round).max(*heard);
        }
        // One that needs entries we have dropped pulls a snapshot, so keep looking for it at our end.
        let (base, end) = (self.log().base().index, self.log().end().index);
        if let Some(progress) = self.raft.mut_prs().get_mut(raft_id(from)).filter(|it| it.next_idx <= base) {
            progress.become_probe();
            progress.next_idx = end + 1;
        }
    }

    pub(super) fn poll_leadership(&mut self, now: Moment, state: &State) {
        let Some(leadership) = &mut self.leadership else { return };
        leadership.paused_until.take_if(|until| *until <= now);
        let is_beat = now >= leadership.next_heartbeat;
        if is_beat {
            (leadership.last_heartbeat, leadership.next_heartbeat) = (now, now + HEARTBEAT);
            leadership.round += 1;
        }
        if is_beat && !self.has_gone_unanswered(now, CONTROLLER_IGNORED) {
            self.drive(now, |raft| raft.ping());
        }
        if self.has_gone_unanswered(now, CONTROLLER_ABANDONED) || self.lacks_only_an_excuse(now) {
            return self.drive(now, |raft| raft.become_follower(raft.term, raft::INVALID_ID));
        }
        if !self.is_willing(now) {
            self.hand_over(now, state);
        } else if self.can_propose() {
            self.move_voters(now, state);
        }
    }

    fn has_gone_unanswered(&self, now: Moment, time: Duration) -> bool {
        let time = time + self.round_trip().longest;
        self.leadership.as_ref().is_some_and(|it| it.has_listened(now, time))
            && !self.is_followed(now, &self.voters, time)
    }

    /// With nobody to take it, we keep the office: a poor controller is better than none.
    pub(super) fn hand_over(&mut self, now: Moment, state: &State) {
        let Some(leadership) = self.leadership.as_ref().filter(|it| now >= it.next_handover) else { return };
        let is_fit = |id: &BrokerId| {
            self.peers[id].willing
                && leadership.has_heard(now, *id, self.lately())
                && self.reach_of(*id) == Some(self.log().end().index)
        };
        let mut fit: Vec<_> = self.peers.keys().copied().filter(is_fit).collect();
        // A successor that lags would soon be demoted itself, and repairs wait for 3 s after each election.
        let lags = |id: &BrokerId| matches!(state.image.broker_state(*id), Some(BrokerState::Lagging(_)));
        fit.sort_by_key(|id| (lags(id), !leadership.membership_change.wanted.contains(id)));
        let Some(&successor) = fit.get(leadership.handovers % fit.len().max(1)) else { return };

        let trip = self.round_trip().usual;
        let leadership = self.leadership.as_mut().expect("we lead");
        leadership.handovers += 1;
        leadership.paused_until = Some(now + HANDOVER_PAUSE + trip);
        leadership.next_handover = now + HANDOVER_RETRY + 3 * trip;
        self.drive(now, |raft| raft.send_timeout_now(raft_id(successor)));
    }
}

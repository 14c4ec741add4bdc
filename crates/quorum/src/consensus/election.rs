//! When to stand, and whom to vote for.
//!
//! Silence alone starts an election after a second, and a voter that still hears its leader ignores trial
//! ballots (Raft's pre-vote), so one confused voter unseats nobody. Evidence that the leader is gone ends
//! that loyalty and starts a *hurry*, in which voters stand within milliseconds. What keeps them from
//! splitting the vote is rank: in a hurry a voter answers a worse candidate by standing itself, and makes
//! way for a better one.
//! The newer log is better, then the voter that has not just restarted, then the lower id.
//!
//! A leader that has just succeeded another may be silent for longer. It has the most to do, and if that work
//! cost it the office, each successor would begin the same work and lose the office in turn.
//!
//! On a slow network each wait grows by the round trips that it is for, so no ballot is given up while its votes are on their way.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;

use raft::StateRole;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use shoal_base::failover::{CONTROLLER_SILENCE, LONG_WAIT};
use shoal_base::{BrokerId, Incarnation, Moment, RoundTrip, Sender, mark};

use super::Consensus;
use super::counting::Vote;
use super::translate::raft_id;
use crate::log::Position;
use crate::message::Rpc;
use crate::state::State;

/// In place of [`CONTROLLER_SILENCE`] for a successor, while it settles in. A broker that is silent for longer is fenced anyway.
const SILENCE_OF_A_SUCCESSOR: Duration = LONG_WAIT;
const SETTLING_IN: Duration = Duration::from_secs(10);
/// Of a leader that has settled in, if writers wait for its broker too. Only a controller can let them do without that.
const SILENCE_WHILE_AWAITED: Duration = Duration::from_millis(400);
/// Loyalty ends this much sooner, so that the first to stand finds the others free.
const HEAD_START: Duration = Duration::from_millis(200);
const CALM_STAGGER: Duration = Duration::from_millis(100);
const CALM_RETRY: Duration = Duration::from_millis(150);
/// Retries may come faster than their answers, so those within this time add up to one trial.
const TRIAL: Duration = Duration::from_millis(3000);

/// Rank rules only this long, because the best voter may be one that cannot win.
const HURRY: Duration = Duration::from_millis(1000);
const HURRIED_STAGGER: Duration = Duration::from_millis(3);
const HURRIED_RETRY: Duration = Duration::from_millis(15);
const MAKE_WAY: Duration = Duration::from_millis(40);
/// In a hurry a voter grants one candidate's trial at a time. Two that stood at the same moment could otherwise
/// both pass theirs, and split the real vote. By its end we have heard whether the first has passed.
const BACKING: Duration = Duration::from_millis(4);
/// A heartbeat that comes this soon after the evidence may have been sent before the leader died.
const LAST_WORDS: Duration = Duration::from_millis(150);

/// What a real ballot gets for its syncs. It grows with each that fails, to suit slow disks, links and voters.
const BALLOTS: [Duration; 2] = [Duration::from_millis(150), Duration::from_millis(600)];
const LONGEST_BALLOT: Duration = Duration::from_millis(2400);
/// A ballot that has lasted longer was paused, and no longer counts on suspects.
const VOTES_LAST: Duration = Duration::from_secs(10);
/// Voters that have all gone back would begin a term again, and write other entries at positions that are taken. Nobody
/// could then tell the two histories apart. So a run's first ballot that needs suspects skips up to this many terms.
const MOST_TERMS_SKIPPED: u64 = 1000;

pub struct Election {
    pub round_trip: RoundTrip,
    term_began: Moment,
    /// Of this term.
    leader: Option<Sender>,
    loyal_until: Moment,
    /// When the leader was last heard.
    heard_at: Moment,
    hurried_since: Option<Moment>,
    stand_at: Moment,
    /// Somebody's ballot is under way, and we do not disturb it.
    quiet_until: Moment,
    /// Until then we do not stand as the only voter, whatever terms begin.
    listens_until: Moment,
    /// The candidate whose trial we granted last, and until when we grant no other's.
    backed: Option<(BrokerId, Moment)>,
    /// The last trial that came meanwhile, and when to consider it.
    put_off: Option<(Moment, Trial)>,
    terms_without_leader: usize,
    /// When the leader has settled in. `None` until this run has known of one.
    settled_at: Option<Moment>,
    trial_ends: Moment,
    /// Whether we have been stalled ourselves since we last heard a leader. Ballots will then be slow too.
    has_stalled: bool,
    /// Without a hurry we do that once a term, since the better candidate may be one that cannot win.
    has_made_way: bool,
    has_skipped_terms: bool,
    /// Those who voted for us in the ballot under way, each as it stood when it did.
    votes: BTreeMap<BrokerId, Vote>,
    /// The voters whose present runs we have met only since this term began.
    latecomers: BTreeSet<BrokerId>,
    /// The run that got our vote in this term. If we have restarted since, we no longer know.
    voted_for: Option<Incarnation>,
    /// The leader has asked us to succeed it.
    pub invited: bool,
    pub lost: BTreeSet<BrokerId>,
    rng: SmallRng,
}

/// A voter asks whether it would get our vote in `term`.
pub struct Trial {
    pub from: BrokerId,
    pub term: u64,
    pub log_end: Position,
    pub trusted: bool,
}

impl Election {
    pub fn new(seed: u64, now: Moment) -> Self {
        Self {
            round_trip: RoundTrip::default(),
            term_began: now,
            leader: None,
            loyal_until: now,
            heard_at: now,
            hurried_since: None,
            stand_at: now,
            quiet_until: now,
            listens_until: now,
            backed: None,
            put_off: None,
            terms_without_leader: 0,
            settled_at: None,
            trial_ends: now,
            has_stalled: false,
            has_made_way: false,
            has_skipped_terms: false,
            votes: BTreeMap::new(),
            latecomers: BTreeSet::new(),
            voted_for: None,
            invited: false,
            lost: BTreeSet::new(),
            rng: SmallRng::seed_from_u64(seed),
        }
    }

    pub fn begin_term(&mut self, now: Moment) {
        (self.leader, self.voted_for, self.invited) = (None, None, false);
        (self.backed, self.put_off) = (None, None);
        self.votes.clear();
        self.latecomers.clear();
        self.term_began = now;
        self.loyal_until = now;
        self.stand_at = now;
        self.quiet_until = now + self.ballot_time();
        self.has_made_way = false;
        self.terms_without_leader += 1;
    }

    pub fn note_elected(&mut self, now: Moment) {
        match &mut self.settled_at {
            None => self.settled_at = Some(now),
            Some(at) if self.terms_without_leader > 0 => *at = now + SETTLING_IN,
            Some(_) => {}
        }
        (self.terms_without_leader, self.hurried_since) = (0, None);
        (self.has_stalled, self.has_made_way) = (false, false);
    }

    /// A new voter gives the leader a moment to reach it.
    pub fn await_leader(&mut self, now: Moment) {
        self.stand_at = now + self.jittered(CALM_RETRY) + self.round_trip.with_connecting();
    }

    /// Only once for each silence, or a voter whose every turn is late would never stand.
    pub fn excuse_silence(&mut self, now: Moment) {
        if !mem::replace(&mut self.has_stalled, true) && self.leader.is_some() && self.hurried_since.is_none()
        {
            self.stand_at = self.stand_at.max(now + self.jittered(CONTROLLER_SILENCE / 2));
        }
    }

    fn is_hurried(&self, now: Moment) -> bool {
        self.hurried_since.is_some_and(|since| now - since < HURRY + 2 * self.round_trip.usual)
    }

    fn ballot_time(&mut self) -> Duration {
        let ballot = BALLOTS.get(self.terms_without_leader).filter(|_| !self.has_stalled);
        self.jittered(ballot.copied().unwrap_or(LONGEST_BALLOT)) + self.round_trip.longest
    }

    fn jittered(&mut self, least: Duration) -> Duration {
        self.rng.random_range(least..least * 3 / 2)
    }
}

impl Consensus {
    /// A lone voter needs nobody's vote, so nothing would stop one whose disk was restored from before the
    /// cluster grew. It gives the others time to tell it.
    pub fn listen_if_alone(&mut self, until: Moment) {
        self.election.listens_until = until;
    }

    pub(super) fn election_deadline(&self) -> Moment {
        self.election.put_off.as_ref().map_or(self.may_stand_at(), |(at, _)| self.may_stand_at().min(*at))
    }

    fn may_stand_at(&self) -> Moment {
        let Election { stand_at, quiet_until, listens_until, .. } = self.election;
        let at = stand_at.max(quiet_until);
        if self.voters.len() == 1 { at.max(listens_until) } else { at }
    }

    pub fn handle_lost(&mut self, now: Moment, id: BrokerId) {
        if !self.voters.contains(&id) || id == self.me.id {
            return;
        }
        self.election.lost.insert(id);
        if self.election.leader.map_or(self.raft.vote == raft_id(id), |leader| leader.id == id) {
            // Hearing again of the leader's death must not end the way that we have made for a candidate.
            if self.election.leader.is_none() || !self.election.is_hurried(now) {
                self.election.quiet_until = now;
            }
            self.hurry(now);
        }
    }

    /// Some broker's writers have waited for that one for longer than a hiccup lasts.
    pub fn handle_overdue(&mut self, now: Moment, id: BrokerId) {
        let Election { leader, heard_at, settled_at, .. } = self.election;
        if leader.is_some_and(|leader| leader.id == id)
            && self.is_voter()
            && settled_at <= Some(heard_at)
            && now - heard_at >= SILENCE_WHILE_AWAITED + self.round_trip().longest
        {
            mark!("quorum: a silent leader keeps writers waiting");
            self.hurry(now);
        }
    }

    /// A leader that has restarted is gone, and a voter that has returned may be the one we lacked.
    pub(super) fn notice_new_run(&mut self, now: Moment, run: Sender) {
        self.election.latecomers.insert(run.id);
        if self.election.leader.is_none_or(|leader| leader.id == run.id && leader != run) {
            self.hurry(now);
        }
    }

    pub(super) fn hurry(&mut self, now: Moment) {
        if !self.election.is_hurried(now) {
            self.election.hurried_since = Some(now);
            self.election.loyal_until = now;
            self.election.stand_at = now + (HURRIED_STAGGER + self.round_trip().usual / 2) * self.rank();
        }
    }

    pub(super) fn follow(&mut self, now: Moment, leader: Sender) {
        let known = self.election.leader.replace(leader) == Some(leader);
        self.election.votes.clear();
        self.election.heard_at = now;
        if known && self.election.hurried_since.is_some_and(|since| now - since < LAST_WORDS) {
            return;
        }
        self.election.note_elected(now);
        let silence =
            if self.election.settled_at > Some(now) { SILENCE_OF_A_SUCCESSOR } else { CONTROLLER_SILENCE };
        let silence = silence + self.round_trip().longest;
        self.election.loyal_until = now + (silence - HEAD_START);
        self.election.quiet_until = now;
        self.election.stand_at = now + silence + (CALM_STAGGER + self.round_trip().usual / 2) * self.rank();
    }

    /// How many voters should get their turn before us.
    fn rank(&self) -> u32 {
        let leader = self.election.leader.map(|leader| leader.id);
        let may_stand = |id: &&BrokerId| !self.election.lost.contains(id) && Some(**id) != leader;
        self.voters.iter().filter(may_stand).filter(|id| **id < self.me.id).count() as u32
    }

    /// Raft repeats its vote for the same id. But a candidate that has rolled back could then win one term
    /// twice, and write two different entries at one position.
    pub(super) fn consider_vote(&mut self, now: Moment, from: Sender, term: u64, log_end: Position) {
        let has_our_vote = |this: &Self| term == this.raft.term && this.raft.vote == raft_id(from.id);
        if !has_our_vote(self) || self.election.voted_for == Some(from.incarnation) {
            self.step(now, from.id, term, &Rpc::AskVote { trial: false, log_end });
            if has_our_vote(self) {
                self.election.voted_for = Some(from.incarnation);
            }
        }
    }

    pub(super) fn consider_trial(&mut self, now: Moment, trial: Trial) {
        let Trial { from, term, log_end, trusted } = trial;
        // A leader that asks for votes has stood down, whatever heartbeats of its are still on their way.
        let is_our_leader = self.election.leader.is_some_and(|it| it.id == from) && term > self.raft.term;
        if self.leadership.is_some() || now < self.election.loyal_until && !is_our_leader {
            return;
        }
        // A voter may give up on us while the votes are on their way. If we helped it, it would unseat us as we win.
        let is_ballot_open = self.raft.state == StateRole::Candidate && now < self.election.quiet_until;
        if is_ballot_open && !self.election.is_hurried(now) {
            return;
        }
        let merit = (self.log().end(), self.is_trusted(), Reverse(self.me.id));
        let has_more_merit = merit > (log_end, trusted, Reverse(from));
        let are_we_better = self.is_willing(now) && has_more_merit;
        // Having asked, we stand, even if we would no longer begin to. The rival makes way for us, so we must not for it.
        let is_rival_making_way = has_more_merit && self.raft.state == StateRole::PreCandidate;
        if self.election.is_hurried(now) && term > self.raft.term {
            if are_we_better {
                self.election.stand_at = now;
                return;
            }
            if let Some((_, until)) = self.election.backed.filter(|&(it, until)| it != from && now < until) {
                self.election.put_off = Some((until, trial));
                return;
            }
            if log_end >= self.log().end() {
                self.election.backed = Some((from, now + BACKING + self.round_trip().usual));
            }
            self.make_way(now, MAKE_WAY + self.round_trip().usual);
        } else if term > self.raft.term
            && !are_we_better
            && !is_rival_making_way
            && !mem::replace(&mut self.election.has_made_way, true)
        {
            // Voters that take longer to answer than their turns to stand are apart would all pass their trials.
            let time = self.election.ballot_time();
            self.make_way(now, time);
        }
        self.step(now, from, term, &Rpc::AskVote { trial: true, log_end });
    }

    fn make_way(&mut self, now: Moment, time: Duration) {
        if self.raft.state == StateRole::PreCandidate {
            self.withdraw(now);
        }
        self.election.quiet_until = self.election.quiet_until.max(now + time);
    }

    /// The term that our ballot is about, and whether it is a trial.
    fn ballot(&self) -> Option<(u64, bool)> {
        match self.raft.state {
            StateRole::PreCandidate => Some((self.raft.term + 1, true)),
            StateRole::Candidate => Some((self.raft.term, false)),
            StateRole::Follower | StateRole::Leader => None,
        }
    }

    pub(super) fn count_vote(&mut self, term: u64, trial: bool, vote: Vote) {
        if self.ballot() == Some((term, trial)) {
            let trusted = vote.trusted && self.on_probation != Some(vote.from);
            self.election.votes.insert(vote.from, Vote { trusted, ..vote });
        }
    }

    pub(super) fn withdraw(&mut self, now: Moment) {
        if self.ballot().is_some() {
            self.election.votes.clear();
            self.drive(now, |raft| raft.become_follower(raft.term, raft::INVALID_ID));
        }
    }

    pub(super) fn poll_election(&mut self, now: Moment, state: &State) {
        let alone = self.voters.len() == 1;
        // A lone voter wins as it stands, and raft-rs insists that a winner's log is synced.
        let able =
            if alone { self.writer.is_clean() && !self.awaits_adoption() } else { self.is_willing(now) };
        if let Some((_, trial)) = self.election.put_off.take_if(|(at, _)| *at <= now)
            && self.voters.contains(&trial.from)
        {
            self.consider_trial(now, trial);
        }
        self.close_ballot(now, state);
        if mem::take(&mut self.election.invited) && able && self.leadership.is_none() {
            self.drive(now, |raft| raft.campaign(raft::CAMPAIGN_ELECTION));
        }
        if now >= self.election.stand_at && self.leadership.is_none() {
            self.absences.seek(now);
        }
        if now < self.may_stand_at() || self.leadership.is_some() {
            return;
        }
        let hurried = self.election.is_hurried(now);
        let retry = if hurried { HURRIED_RETRY } else { CALM_RETRY };
        self.election.stand_at = now + self.election.jittered(retry + self.round_trip().usual / 2);
        let own_vote_unsynced = self.raft.state == StateRole::Candidate && !self.writer.is_clean();
        if able && !own_vote_unsynced {
            if now >= self.election.trial_ends || self.raft.state != StateRole::PreCandidate {
                self.election.votes.clear();
                self.election.trial_ends = now + TRIAL + self.round_trip().longest;
            }
            self.drive(now, |raft| raft.campaign(raft::CAMPAIGN_PRE_ELECTION));
        }
    }

    /// raft-rs would win on a bare majority, so it is shown the votes only once they are enough.
    fn close_ballot(&mut self, now: Moment, state: &State) {
        let Some((term, trial)) = self.ballot() else { return };
        if !trial && now - self.election.term_began > VOTES_LAST {
            self.election.votes.retain(|_, vote| vote.trusted);
        }
        let votes = Vec::from_iter(self.election.votes.values().copied().chain([self.vote_of(self.me.id)]));
        let gone = self.gone();
        let suffice = |gone, counts: &dyn Fn(&Vote) -> bool| {
            self.can_elect(gone, &Vec::from_iter(votes.iter().copied().filter(counts)))
        };
        let needs_suspects = !suffice(&[], &|vote| vote.trusted);
        let has_votes = !needs_suspects
            || suffice(&gone, &|vote| trial || !self.election.latecomers.contains(&vote.from));
        if !(has_votes && (trial || self.writer.is_clean())) {
            return;
        }
        let has_history = state.image.brokers().next().is_some();
        if trial && needs_suspects && has_history && !mem::replace(&mut self.election.has_skipped_terms, true)
        {
            let skipped = self.election.rng.random_range(0..MOST_TERMS_SKIPPED);
            return self.drive(now, |raft| {
                raft.become_follower(raft.term + skipped, raft::INVALID_ID);
                raft.campaign(raft::CAMPAIGN_ELECTION);
            });
        }
        for voter in mem::take(&mut self.election.votes).into_keys() {
            self.step(now, voter, term, &Rpc::Vote { trial, granted: true });
        }
    }
}

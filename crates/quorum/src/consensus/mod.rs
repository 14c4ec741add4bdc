//! Raft, from raft-rs, which compares and repairs logs and keeps terms and votes.
//!
//! Three things are ours. Time: the library is never ticked, so its unseeded timeouts are never read
//! (`election`, `leading`). Counting: votes reach it only once they are enough, and its commit index is held
//! back to what enough voters have (`counting`, `anchoring`, `absences`). And runs: whatever we believe of a peer's log
//! belongs to one incarnation of that peer.
//!
//! Every broker has an instance. On one that is not a voter it only holds committed entries (`learning`).

mod absences;
mod anchoring;
mod counting;
mod election;
mod leading;
mod learning;
mod membership_change;
mod translate;
mod verified_restarts;

use std::collections::BTreeMap;
use std::mem;
use std::net::SocketAddr;
use std::time::Duration;

use raft::{Raft, StateRole};
use shoal_base::{BrokerId, Moment, RoundTrip, Sender, Threshold, earliest, threshold};
use shoal_metadata::Absence;

use self::absences::Absences;
pub use self::absences::advise_going_on;
use self::counting::{Electorate, Vote};
use self::election::{Election, Trial};
use self::leading::Leadership;
use self::translate::{broker_id, from_raft, raft_id, to_raft};
use self::verified_restarts::Runs;
use crate::log::{Log, Position, Run};
use crate::message::{RaftMessage, Rpc};
use crate::state::{Anchors, State};
use crate::store::{Done, HardState, Job, Lsn, Past, Stored, Writer};

const APPENDS_IN_FLIGHT: Threshold<usize> = threshold!("quorum: appends in flight", 64, 1);
const HEARTBEAT: Duration = Duration::from_millis(100);
/// A voter or a newcomer that answered this lately is taken to be there.
const LATELY: Duration = Duration::from_millis(400);

pub struct Consensus {
    me: Sender,
    started: Moment,
    raft: Raft<Log>,
    /// As of the last entry applied, like the anchors.
    voters: Vec<BrokerId>,
    anchors: Anchors,
    /// As of the same entry. See [`State::on_probation`].
    on_probation: Option<BrokerId>,
    peers: BTreeMap<BrokerId, Peer>,
    /// The commit index by our counting, which raft-rs's own is set back to.
    committed: u64,
    /// The highest commit index that a Raft leader has given this run, or that we reached as one.
    leaders_commit: u64,
    /// An index from which our log holds our committed registration, and the write that makes it durable.
    registered: Option<(u64, Lsn)>,
    /// Whether this run began with no log, a damaged one, or one that a blank run had left.
    began_blank: bool,
    past: Past,
    had_later_voters: bool,
    /// As of the last entry applied.
    runs: Runs,
    /// As of an end that the log has had.
    runs_at_end: Option<(Position, Runs)>,
    absences: Absences,
    /// After this long an absence is excused without an operator. As of the last entry applied.
    gone_after: Option<Duration>,
    /// The highest index that anybody has told this run is committed, and who has (`member/witness.rs`).
    witnessed: Option<(BrokerId, u64)>,
    aside: bool,
    /// The other voters that answer pings, whether or not a connection to them stands.
    pub pinged: Vec<BrokerId>,
    /// Its files are copies, and no voter on original ones has spoken to this run (`member/adoption.rs`).
    is_unexplained_copy: bool,
    election: Election,
    leadership: Option<Leadership>,
    pub writer: Writer,
    /// Each waits for the write that makes it true.
    outbox: Vec<(Lsn, BrokerId, RaftMessage)>,
}

/// The run of another voter that we heard from last.
struct Peer {
    sender: Sender,
    met: Moment,
    heard: Moment,
    /// Since when it has said that it can promise nothing.
    stuck_since: Option<Moment>,
    /// Since when it has said that it hears too few of the other voters.
    deaf_since: Option<Moment>,
    trusted: bool,
    blank: bool,
    willing: bool,
    past: Past,
    missed: Vec<(Absence, bool)>,
    /// It has led with a log that contradicts what we know to be committed, so it neither leads us nor counts for us.
    has_other_history: bool,
}

impl Consensus {
    pub fn new(me: Sender, stored: Stored, writer: Writer, seed: u64, now: Moment) -> (Self, State) {
        let Stored { state, log, hard_state, past, had_later_voters, has_copied_files } = stored;
        let mut consensus = Self {
            me,
            started: now,
            raft: learning::instance(me.id, log, hard_state),
            voters: Vec::new(),
            on_probation: state.on_probation,
            anchors: state.anchors.clone(),
            peers: BTreeMap::new(),
            committed: hard_state.committed,
            leaders_commit: 0,
            registered: None,
            began_blank: hard_state.blank || state.index() == 0,
            past,
            had_later_voters,
            runs: Runs::of(&state),
            runs_at_end: None,
            absences: Absences::default(),
            gone_after: state.image.settings().gone_after,
            witnessed: None,
            aside: false,
            pinged: Vec::new(),
            is_unexplained_copy: has_copied_files,
            election: Election::new(seed, now),
            leadership: None,
            writer,
            outbox: Vec::new(),
        };
        consensus.seat(state.voter_ids());
        consensus.hurry(now);
        (consensus, state)
    }

    pub fn log(&self) -> &Log {
        self.raft.store()
    }

    pub fn term(&self) -> u64 {
        self.raft.term
    }

    pub fn committed(&self) -> u64 {
        self.committed
    }

    pub fn is_voter(&self) -> bool {
        self.voters.contains(&self.me.id)
    }

    /// Returns what it was before.
    pub fn step_aside(&mut self, aside: bool) -> bool {
        mem::replace(&mut self.aside, aside)
    }

    pub fn round_trip(&self) -> RoundTrip {
        self.election.round_trip
    }

    pub fn set_round_trip(&mut self, round_trip: RoundTrip) {
        self.election.round_trip = round_trip;
    }

    fn lately(&self) -> Duration {
        LATELY + self.round_trip().longest
    }

    pub fn is_trusted(&self) -> bool {
        self.registered
            .is_some_and(|(index, lsn)| index <= self.leaders_commit && self.writer.has_synced(lsn))
    }

    /// Whether we are trusted for our own registration, and not on probation.
    pub fn counts_by_itself(&self) -> bool {
        self.is_trusted() && self.on_probation != Some(self.me.id)
    }

    fn trusts(&self, id: BrokerId) -> bool {
        if self.on_probation == Some(id) {
            false
        } else if id == self.me.id {
            self.is_trusted() || self.is_verified_restart(id)
        } else {
            self.peers.get(&id).is_some_and(|peer| peer.trusted) || self.is_verified_restart(id)
        }
    }

    /// What a vote of this voter would be worth now.
    fn vote_of(&self, from: BrokerId) -> Vote {
        let blank = match from == self.me.id {
            true => self.is_blank(),
            false => self.peers.get(&from).is_some_and(|peer| peer.blank),
        };
        let past = self.past_of(from);
        Vote {
            from,
            trusted: self.trusts(from),
            is_emptied: blank && past.is_some_and(|it| !it.is_first),
            is_copy: past.is_some_and(|it| it.is_copy),
        }
    }

    fn can_elect(&self, gone: &[BrokerId], votes: &[Vote]) -> bool {
        self.electorate(gone).can_elect(votes)
            && !(votes.iter().any(|vote| vote.is_emptied) && self.may_have_left_one_alone())
    }

    fn electorate<'a>(&'a self, gone: &'a [BrokerId]) -> Electorate<'a> {
        Electorate { voters: &self.voters, anchors: &self.anchors, gone }
    }

    /// Whether our log says nothing of what this voter once acknowledged. Our registration ends that, since it
    /// comes after all that was committed before this run.
    pub fn is_blank(&self) -> bool {
        self.began_blank && self.registered.is_none()
    }

    /// To be called at the start, if the disk says that we are the only voter.
    pub fn doubt_being_alone(&mut self) {
        self.began_blank |= self.had_later_voters;
    }

    pub fn awaits_adoption(&self) -> bool {
        self.past.is_copy && self.is_unexplained_copy && self.is_voter()
    }

    pub fn take_for_original(&mut self) {
        self.past.is_copy = false;
        self.writer.note_change(None);
    }

    /// An operator has said that our log is all that there is.
    pub fn give_up_forgotten(&mut self) {
        self.began_blank = false;
    }

    pub fn note_witness(&mut self, who: BrokerId, index: u64) {
        if self.witnessed.is_none_or(|(_, highest)| index > highest) {
            self.witnessed = Some((who, index));
        }
    }

    /// Who knows of a committed entry beyond our log, and its index. A run that is trusted is past such doubts.
    pub fn unmet_witness(&self) -> Option<(BrokerId, u64)> {
        self.witnessed.filter(|(_, index)| *index > self.log().end().index && !self.is_trusted())
    }

    fn is_willing(&self, now: Moment) -> bool {
        !self.aside && !self.awaits_adoption() && !self.writer.is_stuck(now)
    }

    fn hard_state(&self) -> HardState {
        let (term, vote) = (self.raft.term, broker_id(self.raft.vote));
        HardState { term, vote, blank: self.is_blank(), committed: self.committed }
    }

    pub fn enter_term(&mut self, now: Moment, term: u64) {
        if term > self.raft.term {
            self.drive(now, |raft| raft.become_follower(term, raft::INVALID_ID));
        }
    }

    /// Any message at all tells us which run of a voter is speaking, and which term has begun.
    pub fn hear(&mut self, now: Moment, from: Sender, term: u64) {
        self.enter_term(now, term);
        if !self.is_voter() || !self.voters.contains(&from.id) || from.id == self.me.id {
            return;
        }
        // A late message must not displace the registered run, which would then pass for one that has just restarted.
        if self.runs.is_replaced(from) {
            return;
        }
        self.election.lost.remove(&from.id);
        let lately = self.lately();
        match self.peers.get_mut(&from.id) {
            Some(peer) if peer.sender == from => return peer.heard = now,
            // A second process that was given a live voter's id must not displace it.
            Some(peer) if peer.sender.address != from.address && now - peer.heard < lately => return,
            // Nor must a dead run that the log does not know, as after an adoption. One that lives soon learns of our term.
            Some(peer) if term < self.raft.term && now - peer.heard < lately => return,
            _ => {}
        }
        let peer = Peer {
            sender: from,
            met: now,
            heard: now,
            stuck_since: None,
            deaf_since: None,
            trusted: false,
            blank: false,
            willing: false,
            past: Past::default(),
            missed: Vec::new(),
            has_other_history: false,
        };
        self.peers.insert(from.id, peer);
        if self.leadership.is_some() {
            self.probe_afresh(now, from.id);
        } else {
            self.notice_new_run(now, from);
        }
    }

    /// Call `hear` first. Returns false if the sender is mistaken about who we are, and should be told.
    pub fn handle(&mut self, now: Moment, from: Sender, message: RaftMessage) -> bool {
        let RaftMessage { to, trusted, blank, willing, is_stuck, term, rpc, past, missed } = message;
        let for_this_run = to == Some(self.me.incarnation) || matches!(rpc, Rpc::AskVote { .. });
        let contradicts =
            matches!(&rpc, Rpc::Append { run, .. } if term >= self.raft.term && self.is_contradicted_by(run));
        let peer = self.peers.get_mut(&from.id);
        let Some(peer) = peer.filter(|peer| for_this_run && peer.sender == from) else { return false };
        peer.has_other_history |= contradicts;
        // Our probes go on until it has found that out too.
        if peer.has_other_history && !matches!(rpc, Rpc::AppendRefused { .. } | Rpc::HeartbeatHeard { .. }) {
            return true;
        }
        peer.trusted |= trusted;
        peer.blank = blank;
        peer.willing = willing;
        peer.stuck_since = is_stuck.then(|| peer.stuck_since.unwrap_or(now));
        self.is_unexplained_copy &= blank || past.is_copy || to != Some(self.me.incarnation);
        peer.past = *past;
        let misses_nobody = missed.is_empty();
        peer.missed = missed;
        self.note_deafness(now, from.id);

        let (current, end) = (term == self.raft.term, self.log().end().index);
        match rpc {
            Rpc::AskVote { trial: true, log_end } => {
                self.consider_trial(now, Trial { from: from.id, term, log_end, trusted })
            }
            Rpc::AskVote { trial: false, log_end } => self.consider_vote(now, from, term, log_end),
            Rpc::Vote { trial, granted: true } => self.count_vote(
                term,
                trial,
                Vote { trusted: trusted || self.is_verified_restart(from.id), ..self.vote_of(from.id) },
            ),
            Rpc::StandNow if current => self.election.invited = true,
            // A refusal tells us no more than its news did.
            Rpc::Vote { .. } | Rpc::StandNow | Rpc::Attend => {}
            Rpc::Heartbeat { commit: index, .. } | Rpc::Appended { through: index } if index > end => {}
            Rpc::Append { commit, .. } | Rpc::Heartbeat { commit, .. } => {
                self.step(now, from.id, term, &rpc);
                if self.raft.leader_id == raft_id(from.id) && self.raft.term == term {
                    self.leaders_commit = self.leaders_commit.max(commit);
                    self.follow(now, from);
                    if misses_nobody {
                        self.absences = Absences::default();
                    }
                }
            }
            Rpc::Appended { .. } | Rpc::AppendRefused { .. } | Rpc::HeartbeatHeard { .. } => {
                if current {
                    self.note_answer(now, from.id, &rpc);
                    self.step(now, from.id, term, &rpc);
                }
            }
        }
        true
    }

    pub fn handle_done(&mut self, now: Moment, done: Done) -> Result<(), String> {
        if let Some(Position { term, index }) = self.writer.handle_done(now, done)? {
            self.drive(now, |raft| raft.on_persist_entries(index, term));
        }
        Ok(())
    }

    /// `state` must have every committed entry applied, so that nobody stands among outdated voters.
    pub fn poll(&mut self, now: Moment, state: &State) {
        self.begin_line();
        self.review_runs(now, state);
        self.review_absences(now);
        if self.is_voter() && self.leadership.is_none() {
            self.poll_election(now, state);
        }
        self.poll_leadership(now, state);
        // Answers to what we have just appended may come before the next poll.
        self.review_runs(now, state);
    }

    /// After we were stalled ourselves, the others' silence proves nothing.
    pub fn excuse_silence(&mut self, now: Moment) {
        self.election.excuse_silence(now);
        if let Some(leadership) = &mut self.leadership {
            leadership.excuse_silence(now);
        }
    }

    pub fn next_job(&mut self, now: Moment, state: &State) -> Option<Job> {
        let hard_state = self.hard_state();
        self.writer.next_job(now, state, self.raft.store(), hard_state, &self.past)
    }

    pub fn take_messages(&mut self, state: &State) -> Vec<(SocketAddr, RaftMessage)> {
        let address = |id| self.peers.get(&id).map(|peer| peer.sender.address).or(state.address_of(id));
        let ready = self.outbox.extract_if(.., |(lsn, ..)| self.writer.has_synced(*lsn));
        ready.filter_map(|(_, to, message)| Some((address(to)?, message))).collect()
    }

    pub fn deadline(&self) -> Option<Moment> {
        let role = match &self.leadership {
            Some(leadership) => Some(leadership.deadline()),
            None => self.is_voter().then(|| self.election_deadline()),
        };
        earliest([role, self.writer.deadline(), self.absences.deadline()])
    }

    fn step(&mut self, now: Moment, from: BrokerId, term: u64, rpc: &Rpc) {
        // Only proposals can fail.
        self.drive(now, |raft| _ = raft.step(to_raft(from, term, rpc)));
    }

    /// Every call that may change raft-rs's state goes through here, where its effects are collected.
    fn drive(&mut self, now: Moment, call: impl FnOnce(&mut Raft<Log>)) {
        let (term, vote) = (self.raft.term, self.raft.vote);
        call(&mut self.raft);
        assert!(self.raft.term >= term, "terms only rise");
        assert!(
            self.raft.term > term || [raft::INVALID_ID, self.raft.vote].contains(&vote),
            "a voter has one vote in a term"
        );

        let appended_after = self.keep_new_entries();
        if self.is_voter() && (appended_after.is_some() || (term, vote) != (self.raft.term, self.raft.vote)) {
            self.writer.note_change(appended_after);
        }
        if term != self.raft.term {
            self.election.begin_term(now);
        }
        if self.raft.state == StateRole::Leader {
            self.lead(now);
        } else if self.leadership.take().is_some() {
            tracing::info!(term, "no longer the controller");
        }
        let committed = self.raft.raft_log.committed;
        assert!(
            (self.committed..=self.log().end().index).contains(&committed),
            "a commit rises within the log"
        );
        self.committed = committed;
        for message in mem::take(&mut self.raft.msgs) {
            self.post(now, message);
        }
    }

    /// Returns the index that they follow.
    fn keep_new_entries(&mut self) -> Option<u64> {
        let entries = self.raft.raft_log.unstable_entries();
        let after = entries.first()?.index - 1;
        assert!(after >= self.committed, "no committed entry is replaced");
        let run = Run::from_raft(self.log().position(after).expect("raft-rs leaves no gaps"), entries);
        let end = run.end();
        self.raft.mut_store().splice(run);
        self.raft.raft_log.stable_entries(end.index, end.term);
        Some(after)
    }

    fn post(&mut self, now: Moment, mut message: raft::eraftpb::Message) {
        let to = broker_id(message.to).expect("raft-rs writes only to those we named");
        message.commit = message.commit.min(self.committed);
        let mut rpc = from_raft(&message);
        if let (Rpc::Heartbeat { round, .. }, Some(leadership)) = (&mut rpc, &self.leadership) {
            *round = leadership.round;
        }
        // Only promises wait for the disk. A candidate asks, and a leader sends, while its own disk syncs.
        let is_promise = matches!(rpc, Rpc::Appended { .. } | Rpc::Vote { trial: false, granted: true });
        let lsn = if is_promise { self.writer.lsn() } else { Lsn::default() };
        if let Rpc::Appended { through } = rpc {
            // An append that was overtaken has an answer that says less than the one which is waiting already.
            let says_more = |old: &RaftMessage| {
                old.term == message.term
                    && matches!(old.rpc, Rpc::Appended { through: theirs } if theirs > through)
            };
            if self.outbox.iter().any(|(at, id, old)| (*at, *id) == (lsn, to) && says_more(old)) {
                return;
            }
        }
        if is_promise {
            // The newer of two like promises says it all, which bounds the queue behind a hung disk.
            let kind = mem::discriminant(&rpc);
            self.outbox.retain(|(at, id, old)| (*at, *id, mem::discriminant(&old.rpc)) != (lsn, to, kind));
        }
        self.send(now, lsn, to, message.term, rpc);
    }

    fn send(&mut self, now: Moment, lsn: Lsn, to: BrokerId, term: u64, rpc: Rpc) {
        let ours = RaftMessage {
            to: self.peers.get(&to).map(|peer| peer.sender.incarnation),
            trusted: self.is_trusted(),
            blank: self.is_blank(),
            willing: self.is_willing(now),
            is_stuck: self.writer.is_stuck(now),
            term,
            rpc,
            past: self.past.clone().into(),
            missed: self.missed(now),
        };
        self.outbox.push((lsn, to, ours));
    }
}

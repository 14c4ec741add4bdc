//! Taking in what is committed, whoever says so, and keeping step with the state that it builds.

use std::mem;

use raft::Raft;
use raft::eraftpb::{ConfChangeSingle, ConfChangeType, ConfChangeV2};
use shoal_base::{BrokerId, Moment, Threshold, threshold};

use super::translate::raft_id;
use super::verified_restarts::Runs;
use super::{APPENDS_IN_FLIGHT, Consensus};
use crate::log::{Log, Position, Run};
use crate::state::{Anchors, State};
use crate::store::HardState;

const LARGEST_APPEND: Threshold<u64> = threshold!("quorum: bytes of an append", 4 << 20, 64);

/// A follower with no voters yet.
pub fn instance(me: BrokerId, log: Log, hard_state: HardState) -> Raft<Log> {
    let config = raft::Config {
        id: raft_id(me),
        pre_vote: true,
        skip_bcast_commit: true,
        max_size_per_msg: LARGEST_APPEND.get(),
        max_inflight_msgs: APPENDS_IN_FLIGHT.get(),
        ..raft::Config::default()
    };
    let silent = slog::Logger::root(slog::Discard, slog::o!());
    let mut raft = Raft::new(&config, log, &silent).expect("the settings are valid");
    raft.term = hard_state.term;
    raft.vote = hard_state.vote.map_or(raft::INVALID_ID, raft_id);
    raft.raft_log.commit_to(hard_state.committed);
    raft
}

impl Consensus {
    /// Returns false if entries are missing between ours and these.
    ///
    /// The sender's term has been heard, so no leader that lacks these can still get an answer from us.
    pub fn learn(&mut self, now: Moment, mut run: Run) -> bool {
        let end = run.end().index;
        if end <= self.committed || self.leadership.is_some() {
            return true;
        }
        let known = self.committed.saturating_sub(run.after.index) as usize;
        if let Some(last_known) = run.entries.drain(..known).next_back() {
            run.after = Position { term: last_known.term, index: self.committed };
        }
        if self.log().position(run.after.index) != Some(run.after) {
            return false;
        }
        self.withdraw(now);
        self.drive(now, |raft| {
            raft.raft_log.maybe_append(run.after.index, run.after.term, end, &run.to_raft());
        });
        true
    }

    /// Whether this has another entry in the place of one that we know to be committed. No leader of our term or a
    /// later one has, unless more disks have forgotten than we allow for.
    pub(super) fn is_contradicted_by(&self, run: &Run) -> bool {
        let terms = [run.after.term].into_iter().chain(run.entries.iter().map(|entry| entry.term));
        let mut theirs = (run.after.index..=self.committed).zip(terms);
        theirs.any(|(index, term)| self.log().position(index).is_some_and(|ours| ours.term != term))
    }

    /// A voter that has led with other decisions than ours.
    pub fn other_history(&self) -> Option<BrokerId> {
        self.peers.iter().find(|(_, peer)| peer.has_other_history).map(|(id, _)| *id)
    }

    /// Starts the log afresh from a snapshot, and returns true, unless the log leads there already. In that
    /// case it is kept, because we may have acknowledged entries beyond.
    pub fn restart_from(&mut self, now: Moment, snapshot: &State) -> bool {
        let base = Position { term: snapshot.term, index: snapshot.index() };
        if self.learn(now, Run { after: base, entries: Vec::new() }) {
            return false;
        }
        if self.is_voter() {
            self.writer.note_new_log();
        }
        if self.committed == 0 {
            self.past.is_first = snapshot.image.broker(self.me.id).is_none();
        }
        (self.runs, self.runs_at_end) = (Runs::of(snapshot), None);
        self.committed = base.index;
        self.raft = instance(self.me.id, Log::starting_after(base), self.hard_state());
        self.raft.raft_log.persisted = 0;
        self.voters.clear();
        self.peers.clear();

        true
    }

    /// Call whenever `state` has moved.
    pub fn note_applied(&mut self, now: Moment, state: &State) {
        self.raft.raft_log.applied = state.index();
        self.on_probation = state.on_probation;
        if state.anchors != self.anchors {
            self.withdraw(now);
            self.anchors = state.anchors.clone();
            if self.is_voter() && matches!(self.anchors, Anchors::Sufficient(_)) {
                // Should we all restart, somebody's disk must say that this entry has committed.
                self.writer.note_change(None);
            }
        }
        let gone_after = state.image.settings().gone_after;
        if mem::replace(&mut self.gone_after, gone_after) != gone_after && self.is_voter() {
            // After a blackout there is no leader to say that this has committed.
            self.writer.note_change(None);
        }
        let voters = state.voter_ids();
        if voters != self.voters {
            let was_voter = self.is_voter();
            self.withdraw(now);
            self.seat(voters);
            if let Some(leadership) = &mut self.leadership {
                // A newcomer has had no chance to answer yet.
                leadership.excuse_silence(now);
            }
            if was_voter != self.is_voter() {
                // Only voters keep their log on disk. One that leaves records that it has.
                self.writer.note_new_log();
                self.raft.raft_log.persisted = 0;

                self.election.await_leader(now);
            }
            self.drive(now, |_| {});
        }
        if self.voters == [self.me.id] {
            // Damage to the last frame passes for a torn write, and nobody else has what is in it.
            self.writer.note_change(None);
        }
        if self.is_voter() && state.image.is_current(self.me.id, self.me.incarnation) {
            self.past.is_first = false;
            if mem::take(&mut self.past.is_copy) || self.is_blank() {
                // The disk must stop saying so before we are trusted.
                self.writer.note_change(None);
            }
            self.registered.get_or_insert((state.index(), self.writer.lsn()));
        }
    }

    pub fn trim(&mut self, state: &State) {
        self.raft.mut_store().trim(state.index(), state.image.partition_count());
    }

    /// Voters change when their entry is applied, and a leader proposes only with its whole log applied.
    /// So the voters that any two candidates go by differ by one at most, and their majorities overlap.
    pub(super) fn seat(&mut self, voters: Vec<BrokerId>) {
        let added = voters.iter().map(|id| (ConfChangeType::AddNode, *id));
        let removed = self.voters.iter().filter(|id| !voters.contains(id));
        for (change_type, id) in added.chain(removed.map(|id| (ConfChangeType::RemoveNode, *id))) {
            let change = ConfChangeSingle { change_type, node_id: raft_id(id), ..Default::default() };
            let change = ConfChangeV2 { changes: vec![change].into(), ..Default::default() };
            self.raft.apply_conf_change(&change).expect("one voter at a time, and never the last");
        }
        let is_voter = voters.contains(&self.me.id);
        if !is_voter {
            let term = self.raft.term;
            self.raft.become_follower(term, raft::INVALID_ID);
        }
        self.peers.retain(|id, _| is_voter && voters.contains(id));
        self.election.lost.retain(|id| voters.contains(id));
        self.voters = voters;
        self.runs_at_end = None;
    }
}

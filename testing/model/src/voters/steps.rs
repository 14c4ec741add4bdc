//! What can happen to the voters next.

use super::anchors::{Anchoring, anchoring_of};
use super::state::{Campaign, Entry, Log, State, Voter};
use super::{Rule, Voters};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Campaign { voter: usize, term: u8, anchoring: Anchoring },
    Vote { voter: usize, campaign: usize },
    Muster { campaign: usize },
    Write { campaign: usize },
    Anchor { campaign: usize, anchoring: Anchoring },
    Append { voter: usize, campaign: usize, end: u8 },
    Crash { voter: usize },
    RollBack { voter: usize, log: Log },
    Leave { voter: usize, registers_from: u8 },
    Return { voter: usize },
}

impl Voters {
    pub(super) fn possible_steps(&self, state: &State, steps: &mut Vec<Step>) {
        for (voter, me) in state.voters.iter().enumerate() {
            if state.campaigns.end() <= self.campaigns {
                for anchoring in self.known_anchorings(state, &me.log) {
                    let terms = me.term + 1..=state.unused_term();
                    steps.extend(terms.map(|term| Step::Campaign { voter, term, anchoring }));
                }
            }
            for (campaign, it) in state.campaigns.iter().enumerate().filter(|(_, it)| it.term >= me.term) {
                if it.won {
                    steps.extend((1..=it.log.end()).map(|end| Step::Append { voter, campaign, end }));
                    if me.runs == Some(campaign as u8) {
                        self.possible_writes(state, campaign, steps);
                        if state.count(campaign, |part| part.missed_muster) > 0 {
                            steps.push(Step::Muster { campaign });
                        }
                    }
                } else if self.would_vote(state, me, campaign) {
                    steps.push(Step::Vote { voter, campaign });
                }
            }
            if state.crashes < self.crashes {
                steps.push(Step::Crash { voter });
            }
            self.possible_moves(state, voter, steps);
            let is_barred =
                state.voters.iter().enumerate().any(|(other, it)| other != voter && it.bars_rollbacks);
            if state.rollbacks < self.rollbacks && !is_barred {
                // Any log that it could ever have held, whether or not it did.
                for (_, epoch_entry) in
                    state.epoch_entries().filter(|(_, epoch_entry)| epoch_entry.term <= me.term)
                {
                    let logs = (0..=epoch_entry.log.end()).map(|end| epoch_entry.log.prefix(end));
                    steps.extend(logs.map(|log| Step::RollBack { voter, log }));
                }
            }
        }
    }

    /// Only the anchors' rules need a leader to propose one entry at a time, so the others do without.
    fn possible_writes(&self, state: &State, campaign: usize, steps: &mut Vec<Step>) {
        let epoch_entry = &state.campaigns[campaign];
        let has_written = epoch_entry.log.last().map_or(1, |entry| entry.term) == epoch_entry.term;
        let may_propose = has_written && epoch_entry.committed == epoch_entry.log.end();
        if state.entries < self.entries && (may_propose || !has_written || self.anchors == 0) {
            steps.push(Step::Write { campaign });
        }
        if state.anchorings < self.anchorings && may_propose {
            let next = self.next_anchorings(epoch_entry.anchoring).iter();
            steps.extend(next.map(|&anchoring| Step::Anchor { campaign, anchoring }));
        }
    }

    pub(super) fn would_vote(&self, state: &State, me: &Voter, campaign: usize) -> bool {
        let it = &state.campaigns[campaign];
        let same_candidate = |other: u8| {
            state
                .voters
                .iter()
                .any(|v| v.parts[campaign].is_candidate && v.parts[other as usize].is_candidate)
        };
        let is_free = it.term > me.term
            || me.vote.is_none_or(|vote| !self.keeps(Rule::VoteIsForAnIncarnation) && same_candidate(vote));
        // A vote for a campaign that nobody runs any more could only hold the voter back.
        let abstains = !me.trusted && !self.keeps(Rule::SuspectsStillVote);
        state.is_run(campaign) && !abstains && is_free && rank(&it.log) >= rank(&me.log)
    }

    pub(super) fn take(&self, mut state: State, step: Step) -> State {
        match step {
            Step::Campaign { voter, term, anchoring } => self.campaign(&mut state, voter, term, anchoring),
            Step::Vote { voter, campaign } => self.vote(&mut state, voter, campaign),
            Step::Muster { campaign } => state.muster(campaign),
            Step::Write { campaign } => {
                let unchanged = anchoring_of(&state.campaigns[campaign].log);
                state.write(campaign, unchanged);
                state.entries += 1;
            }
            Step::Anchor { campaign, anchoring } => {
                state.write(campaign, anchoring);
                state.anchorings += 1;
            }
            Step::Append { voter, campaign, end } => self.append(&mut state, voter, campaign, end),
            Step::Crash { voter } => {
                state.crashes += 1;
                self.restart(&mut state, voter);
            }
            Step::RollBack { voter, log } => {
                // The lowest term that fits the log, and no vote, leave it free to do the most harm.
                let me = &mut state.voters[voter];
                (me.term, me.vote, me.log) = (rank(&log).0, None, log);
                me.forget();
                me.bars_rollbacks = self.one_at_a_time;
                state.rollbacks += 1;
                self.restart(&mut state, voter);
                state.voters[voter].is_verified_restart = !self.keeps(Rule::SyncWatermarksAreCompared);
            }
            Step::Leave { voter, registers_from } => self.leave(&mut state, voter, registers_from),
            Step::Return { voter } => self.come_back(&mut state, voter),
        }
        self.trust_the_registered(&mut state);
        self.forget_what_cannot_matter(&mut state);
        state
    }

    fn campaign(&self, state: &mut State, voter: usize, term: u8, anchoring: Anchoring) {
        let campaign = state.campaigns.len();
        let log = state.voters[voter].log;
        state.campaigns.push(Campaign { term, log, anchoring, ..Campaign::default() });
        if !self.keeps(Rule::RepliesNameTheirRecipient) {
            let mine = state.voters[voter].parts;
            for earlier in (0..campaign).filter(|&c| mine[c].is_candidate && state.campaigns[c].term == term)
            {
                for (_, other) in state.voters.iter_mut().enumerate().filter(|(other, _)| *other != voter) {
                    other.parts[campaign].voted |= other.parts[earlier].voted;
                }
            }
        }
        let me = &mut state.voters[voter];
        (me.term, me.runs) = (term, Some(campaign as u8));
        me.parts[campaign].is_candidate = true;
        me.parts[campaign].voted_trusted = !self.keeps(Rule::OwnVoteIsSuspectToo);
        self.vote(state, voter, campaign);
    }

    fn vote(&self, state: &mut State, voter: usize, campaign: usize) {
        let counts_in_full = self.counts_in_full(state, voter, campaign);
        let in_memory = state.voters[voter].runs.map(|mine| rank(&state.campaigns[mine as usize].log));
        if in_memory > Some(rank(&state.campaigns[campaign].log)) {
            // A leader forgets what it has not synced only in a crash.
            self.miss_musters(state, voter);
        }
        let me = &mut state.voters[voter];
        me.hear_of(state.campaigns[campaign].term);
        me.vote = Some(campaign as u8);
        let part = &mut me.parts[campaign];
        (part.voted, part.remembers) = (true, true);
        part.voted_trusted |=
            counts_in_full || !(self.keeps(Rule::SuspectVotesCountLess) || part.is_candidate);

        self.note_answer(state, voter, campaign, 1);
        if self.has_votes(state, campaign) {
            state.campaigns[campaign].won = true;
            state.muster(campaign);
        }
    }

    fn append(&self, state: &mut State, voter: usize, campaign: usize, end: u8) {
        let (epoch_entry, counts_in_full) =
            (state.campaigns[campaign], self.counts_in_full(state, voter, campaign));
        let me = &mut state.voters[voter];
        me.hear_of(epoch_entry.term);
        me.runs = me.runs.filter(|&mine| mine as usize == campaign);
        if !me.log.starts_with(&epoch_entry.log.prefix(end)) {
            me.log = epoch_entry.log.prefix(end);
        }
        let part = &mut me.parts[campaign];
        part.remembers |= epoch_entry.log[end as usize - 1].term == epoch_entry.term;
        part.matched = part.matched.max(end);
        part.acked = part.acked.max(end);
        if counts_in_full || !self.keeps(Rule::SuspectAcksCountLess) {
            part.acked_trusted = part.acked_trusted.max(end);
        }

        if !state.is_run(campaign) {
            return;
        }
        self.note_answer(state, voter, campaign, end);
        for end in (epoch_entry.committed + 1..=end)
            .filter(|&end| epoch_entry.log[end as usize - 1].term == epoch_entry.term)
        {
            if self.has_acks(state, campaign, end) {
                let epoch_entry = &mut state.campaigns[campaign];
                (epoch_entry.committed, epoch_entry.anchoring) =
                    (end, anchoring_of(&epoch_entry.log.prefix(end)));
            }
        }
    }

    pub(super) fn restart(&self, state: &mut State, voter: usize) {
        let restarts = state.restarts();
        self.miss_musters(state, voter);
        let me = &mut state.voters[voter];
        (me.trusted, me.is_verified_restart, me.runs, me.registers_from) = (false, false, None, 0);
        me.parts.iter_mut().for_each(|part| part.matched = 0);
        if self.keeps(Rule::IncarnationsNeverRepeat) {
            me.incarnation = restarts;
        }
    }

    /// Trust comes as early as the rules allow, since a trusted voter can do all that a suspect can.
    fn trust_the_registered(&self, state: &mut State) {
        for voter in 0..self.voters {
            let me = &state.voters[voter];
            let known = match self.without {
                Some(Rule::TrustAwaitsTheCommit) => me.log,
                Some(Rule::TrustAwaitsTheOwnLog) => state.committed_by(u8::MAX),
                _ => me.log.prefix(me.log.agreement(&state.committed_by(me.term))),
            };
            let mut entries = (0..).zip(known.iter().copied()).skip(me.registers_from.into());
            let registration = entries.find(|(_, entry)| entry.written_after >= me.incarnation);
            let trusted = me.trusted || registration.is_some();
            let me = &mut state.voters[voter];
            me.trusted = trusted;
            if trusted {
                me.successor = me.parked.and(me.successor.or(registration));
                (me.is_verified_restart, me.has_old_sync_watermark, me.registers_from) = (false, false, 0);
                me.bars_rollbacks = false;
            }
        }
    }

    /// Makes states that differ only in their past equal. The weakened rules that read the past keep it.
    fn forget_what_cannot_matter(&self, state: &mut State) {
        if !self.keeps(Rule::VoteIsForAnIncarnation) || !self.keeps(Rule::RepliesNameTheirRecipient) {
            return;
        }
        for campaign in 0..state.campaigns.len() {
            let is_run = state.is_run(campaign);
            let is_last = state
                .epoch_entries()
                .all(|(_, epoch_entry)| epoch_entry.term <= state.campaigns[campaign].term);
            let it = &mut state.campaigns[campaign];
            if is_run && !it.won {
                continue;
            }
            if !is_run {
                it.anchoring = Anchoring::Off;
            }
            if !it.won {
                *it = Campaign { term: it.term, ..Campaign::default() };
            }
            for part in state.voters.iter_mut().map(|voter| &mut voter.parts[campaign]) {
                (part.is_candidate, part.voted, part.voted_trusted) = (false, false, false);
                part.acked_trusted = part.acked_trusted.max(it.committed);
                part.missed_muster &= is_run;
                part.remembers &= it.won && is_last;
                if !is_run || part.said_since_muster <= it.committed {
                    part.said_since_muster = 0;
                }
                if !is_run {
                    // Only heartbeats are left, and they speak only of what is committed.
                    part.acked_trusted = 0;
                    part.acked = part.acked.min(it.committed);
                    part.matched = part.matched.min(it.committed);
                }
                if self.anchors > 0 {
                    // Anchors change nothing about heartbeats, so these runs leave them out.
                    (part.acked, part.matched) = (part.acked.max(it.committed), 0);
                }
            }
        }
    }
}

impl State {
    fn write(&mut self, campaign: usize, anchoring: Anchoring) {
        let entry = Entry { term: self.campaigns[campaign].term, written_after: self.restarts(), anchoring };
        self.campaigns[campaign].log.push(entry);
    }
}

impl Voter {
    pub(super) fn forget(&mut self) {
        self.parts.iter_mut().for_each(|part| part.remembers = false);
    }

    fn hear_of(&mut self, term: u8) {
        if term > self.term {
            (self.term, self.vote, self.runs) = (term, None, None);
        }
    }
}

/// Raft's order of logs.
pub fn rank(log: &Log) -> (u8, u8) {
    (log.last().map_or(0, |entry| entry.term), log.end())
}

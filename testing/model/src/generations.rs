//! Copies of a compacted partition agree on every key, although records are given up.
//!
//! All records have one key, so each replaces those before it. A write reaches all in-sync copies at once, since
//! [`crate::replicas`] checks how it gets there. Here they compact at different times, and an operator forces leaders and
//! skips a record.

use stateright::{Model, Property};

use crate::Verdict;

const OFFSETS: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// A pass raises the log's basis.
    PassesRaiseTheBasis,
    /// So does taking records from a log with a higher one.
    SourcesRaiseTheBasis,
    /// A leader that lacks its own basis begins a generation.
    LeadersCheckThemselves,
    /// So does one that hears of a skip.
    SkipsBeginAGeneration,
    /// And one that is repaired from another generation.
    RepairsBeginAGeneration,
    /// A generation is named by who began it, and not by how much has been given up.
    NamesAreUnique,
    /// Readers get past a skip only once all in-sync copies are of the leader's generation.
    SkipsWaitForTheIsr,
    /// No outdated copy is vouched for.
    OutdatedCopiesStayOut,
    /// A replacement that has begun starts again when the leader's generation changes.
    ReplacementsStartAgain,
}

#[derive(Clone, Copy)]
pub struct Generations {
    pub copies: usize,
    pub writes: u8,
    pub failovers: u8,
    pub overrides: u8,
    pub skips: u8,
    pub repairs: u8,
    pub without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Generation {
    name: u8,
    knows_skip: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Log {
    end: usize,
    /// Of each offset, even if compaction has left a gap there.
    epochs: [u8; OFFSETS],
    holds: [bool; OFFSETS],
    /// `None` while it is outdated.
    generation: Option<Generation>,
    /// The offset and epoch of the last record that may have replaced others.
    basis: Option<(usize, u8)>,
    /// How far an outdated log has been replaced with the leader's.
    replaced: usize,
    is_in_session: bool,
    is_in_sync: bool,
}

impl Log {
    fn has_written(&self, basis: Option<(usize, u8)>) -> bool {
        basis.is_none_or(|(offset, epoch)| offset < self.end && self.epochs[offset] == epoch)
    }

    fn outdate(&mut self) {
        let last = self.basis.and_then(|(offset, _)| Some(offset.min(self.end.checked_sub(1)?)));
        (self.generation, self.basis) = (None, last.map(|offset| (offset, self.epochs[offset])));
    }
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct State {
    logs: Vec<Log>,
    leader: usize,
    skip: Option<(usize, u8)>,
    /// The leader cannot read the skipped record, and has yet to put an empty batch there.
    are_readers_stopped: bool,
    generations: u8,
    writes: u8,
    failovers: u8,
    overrides: u8,
    repairs: u8,
}

impl State {
    fn value_at(&self, log: &Log) -> Option<usize> {
        (0..log.end).rfind(|&offset| log.holds[offset] && self.skip != Some((offset, log.epochs[offset])))
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Write,
    Compact(usize),
    Drop(usize),
    Open(usize),
    Feed(usize),
    Replace(usize),
    Vouch(usize),
    FailOver(usize),
    Force(usize),
    Skip { offset: usize },
    Fill,
    Repair { offset: usize, from: usize },
}

impl Generations {
    pub fn check(self, threads: usize) -> Verdict {
        Verdict::of(self, threads)
    }

    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn follower_steps(&self, state: &State, at: usize, steps: &mut Vec<Step>) {
        let (leader, log) = (&state.logs[state.leader], &state.logs[at]);
        let is_current = log.generation == leader.generation;
        let may_join = is_current || !self.keeps(Rule::OutdatedCopiesStayOut);
        let possible = [
            (Step::Drop(at), log.is_in_sync),
            (Step::Open(at), !log.is_in_session),
            (Step::Feed(at), log.is_in_session && log.end < leader.end),
            (Step::Replace(at), log.is_in_session && !is_current),
            (Step::Vouch(at), log.is_in_session && !log.is_in_sync && log.end == leader.end && may_join),
            (Step::FailOver(at), log.is_in_sync && state.failovers < self.failovers),
            (Step::Force(at), !log.is_in_sync && state.overrides < self.overrides),
        ];
        steps.extend(possible.into_iter().filter_map(|(step, is_possible)| is_possible.then_some(step)));
        // A copy of the leader's own generation is asked first.
        let is_alone = state.logs.iter().filter(|it| it.is_in_sync).count() == 1;
        if log.is_in_session
            && state.repairs < self.repairs
            && (is_current || is_alone || state.are_readers_stopped)
        {
            steps.extend((0..log.end).map(|offset| Step::Repair { offset, from: at }));
        }
    }

    fn copy(&self, log: &mut Log, source: &Log, offset: usize) {
        (log.epochs[offset], log.holds[offset]) = (source.epochs[offset], source.holds[offset]);
        if self.keeps(Rule::SourcesRaiseTheBasis) {
            log.basis = log.basis.max(source.basis);
        }
    }

    fn review_leader(&self, state: &mut State) {
        let knows_skip = state.skip.is_some() && self.keeps(Rule::SkipsBeginAGeneration);
        let log = &mut state.logs[state.leader];
        let is_whole = log.has_written(log.basis) || !self.keeps(Rule::LeadersCheckThemselves);
        if is_whole && log.generation.is_some_and(|it| it.knows_skip == knows_skip) {
            return;
        }
        state.generations += 1;
        let name = if self.keeps(Rule::NamesAreUnique) { state.generations } else { state.overrides };
        log.outdate();
        (log.generation, log.replaced) = (Some(Generation { name, knows_skip }), 0);
        state.logs.iter_mut().for_each(|log| log.is_in_session = false);
    }
}

impl Model for Generations {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let log = Log { generation: Some(Generation::default()), is_in_sync: true, ..Log::default() };
        vec![State { logs: vec![log; self.copies], ..State::default() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let leader = &state.logs[state.leader];
        let mut in_sync = (0..self.copies)
            .filter(|&it| it != state.leader)
            .map(|it| &state.logs[it])
            .filter(|it| it.is_in_sync);
        if state.writes < self.writes && leader.end < OFFSETS && in_sync.clone().all(|it| it.is_in_session) {
            steps.push(Step::Write);
        }
        if state.skip.is_none() && self.skips > 0 {
            steps.extend((0..leader.end).filter(|&it| leader.holds[it]).map(|offset| Step::Skip { offset }));
        }
        let may_fill =
            in_sync.all(|it| it.generation == leader.generation) || !self.keeps(Rule::SkipsWaitForTheIsr);
        if state.are_readers_stopped && may_fill {
            steps.push(Step::Fill);
        }
        for at in 0..self.copies {
            steps.extend(state.logs[at].generation.map(|_| Step::Compact(at)));
            if at != state.leader {
                self.follower_steps(state, at, steps);
            }
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let (mut state, leader) = (before.clone(), &before.logs[before.leader]);
        match step {
            Step::Write => {
                state.writes += 1;
                for log in state.logs.iter_mut().filter(|it| it.is_in_sync) {
                    (log.epochs[log.end], log.holds[log.end]) = (before.failovers + before.overrides, true);
                    log.end += 1;
                }
            }
            Step::Compact(at) => {
                let (last, log) = (before.value_at(&before.logs[at])?, &mut state.logs[at]);
                log.holds[..last].fill(false);
                if self.keeps(Rule::PassesRaiseTheBasis) {
                    log.basis = log.basis.max(Some((last, log.epochs[last])));
                }
            }
            Step::Drop(at) => state.logs[at].is_in_sync = false,
            Step::Vouch(at) => state.logs[at].is_in_sync = true,
            Step::Open(at) => {
                let log = &mut state.logs[at];
                log.end = (0..log.end.min(leader.end))
                    .take_while(|&it| log.epochs[it] == leader.epochs[it])
                    .count();
                log.epochs[log.end..].fill(0);
                log.holds[log.end..].fill(false);
                if log.generation != leader.generation || !leader.has_written(log.basis) {
                    log.outdate();
                }
                log.is_in_session = true;
                if self.keeps(Rule::ReplacementsStartAgain) {
                    log.replaced = 0;
                }
            }
            Step::Feed(at) => {
                self.copy(&mut state.logs[at], leader, before.logs[at].end);
                state.logs[at].end += 1;
            }
            Step::Replace(at) => {
                let (offset, log) = (before.logs[at].replaced, &mut state.logs[at]);
                if offset < log.end && log.basis.max(leader.basis).is_some_and(|(last, _)| offset <= last) {
                    self.copy(log, leader, offset);
                    log.replaced += 1;
                } else {
                    (log.generation, log.replaced) = (leader.generation, 0);
                }
            }
            Step::FailOver(at) | Step::Force(at) => {
                let is_forced = step == Step::Force(at);
                *(if is_forced { &mut state.overrides } else { &mut state.failovers }) += 1;
                state.are_readers_stopped &= !is_forced;
                for log in &mut state.logs {
                    (log.is_in_session, log.is_in_sync) = (false, log.is_in_sync && !is_forced);
                }
                (state.leader, state.logs[at].is_in_sync) = (at, true);
            }
            Step::Skip { offset } => {
                (state.skip, state.are_readers_stopped) = (Some((offset, leader.epochs[offset])), true);
            }
            Step::Fill => state.are_readers_stopped = false,
            Step::Repair { offset, from } => {
                let (log, source) = (&mut state.logs[before.leader], &before.logs[from]);
                self.copy(log, source, offset);
                if source.generation != leader.generation && self.keeps(Rule::RepairsBeginAGeneration) {
                    log.outdate();
                }
                state.repairs += 1;
            }
        }
        self.review_leader(&mut state);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("every in-sync copy would serve the leader's value", |_, state: &State| {
                let served = state.value_at(&state.logs[state.leader]);
                state.are_readers_stopped
                    || state.logs.iter().all(|it| !it.is_in_sync || state.value_at(it) == served)
            }),
            Property::always("no copy is outdated until something is given up", |_, state: &State| {
                state.overrides > 0
                    || state.skip.is_some()
                    || state.logs.iter().all(|it| it.generation == Some(Generation::default()))
            }),
        ]
    }
}

//! One client changes one value over several connections. At any moment it may give a request up, and close its connection.
//! Requests and acknowledgements take any time, and no close ever arrives.

use stateright::{Model, Property};

use crate::Verdict;

const CONNECTIONS: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A request that another connection's change has overtaken waits until its client is shown to be there.
    Probe,
    /// An answer from before that change shows nothing, since a closed socket repeats its acknowledgement.
    OnlyLaterBytesCount,
    /// A request that asks for what is so already raises the fence too.
    SameValueFences,
    /// A request is held against the fence once more after its probe.
    JudgeAgain,
    /// A commit that waits for its probe already fences those that arrive after it.
    WaitingCommitsFence,
    /// A new connection shows nothing of its client, since it may arrive as late as its request.
    OpeningShowsNothing,
}

#[derive(Clone, Copy)]
pub struct LateRequests {
    pub requests: u8,
    /// Commits count in the order of their arrival, and admin requests in that of their decision.
    pub are_commits: bool,
    pub without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Request {
    /// In the order of sending.
    number: u8,
    value: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Stage {
    #[default]
    Idle,
    Sent(Request),
    Arrived(Request, u8),
    /// It also has what an acknowledgement would show.
    Probed(Request, u8, u8),
}

/// The broker's clock counts arrivals and decisions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Connection {
    is_accepted: bool,
    is_closed: bool,
    /// The broker has sent something since it was closed.
    has_missed_bytes: bool,
    stage: Stage,
    present: u8,
    answered: u8,
    /// When another connection last changed the value.
    fence: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    connections: [Connection; CONNECTIONS],
    clock: u8,
    sent: u8,
    value: bool,
    /// The request that made it so.
    changed_by: u8,
    confirmed: Option<Request>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Accept,
    Send(bool),
    GiveUp,
    /// A request that changes nothing may have been answered just before.
    Arrive {
        follows_answer: bool,
    },
    Judge,
    Acknowledge,
}

impl LateRequests {
    pub fn check(self, threads: usize) -> Verdict {
        Verdict::of(self, threads)
    }

    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn judge(&self, state: &mut State, at: usize, request: Request, arrived: u8) {
        let waiting = state.connections.iter().filter_map(|other| match other.stage {
            Stage::Probed(_, then, _) if self.are_commits && self.has(Rule::WaitingCommitsFence) => {
                Some(then)
            }
            _ => None,
        });
        let waiting = waiting.filter(|&then| then < arrived).max().unwrap_or(0);
        let connection = &mut state.connections[at];
        if self.are_commits && connection.fence > arrived {
            return state.answer(at, request);
        }
        let fence = waiting.max(if request.value == state.value { 0 } else { connection.fence });
        if fence <= connection.present || !self.has(Rule::Probe) {
            self.carry_out(state, at, request, arrived);
        } else if connection.answered >= fence || !self.has(Rule::OnlyLaterBytesCount) {
            connection.stage = Stage::Probed(request, arrived, connection.answered.max(fence));
        } else {
            connection.has_missed_bytes |= connection.is_closed;
            connection.stage = Stage::Probed(request, arrived, arrived.max(fence));
        }
    }

    fn carry_out(&self, state: &mut State, at: usize, request: Request, arrived: u8) {
        state.clock += u8::from(!self.are_commits);
        if request.value != state.value || self.has(Rule::SameValueFences) {
            for other in (0..CONNECTIONS).filter(|&other| other != at) {
                state.connections[other].fence = if self.are_commits { arrived } else { state.clock };
            }
        }
        if request.value != state.value {
            (state.value, state.changed_by) = (request.value, request.number);
        }
        state.answer(at, request);
    }
}

impl State {
    fn answer(&mut self, at: usize, request: Request) {
        let connection = &mut self.connections[at];
        if connection.is_closed {
            *connection = Connection { is_accepted: true, is_closed: true, ..Connection::default() };
        } else {
            (connection.stage, connection.answered, self.confirmed) = (Stage::Idle, 0, Some(request));
        }
    }
}

impl Model for LateRequests {
    type State = State;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Self::Action>) {
        use Step::*;
        let steps = [
            Accept,
            Send(false),
            Send(true),
            GiveUp,
            Arrive { follows_answer: false },
            Arrive { follows_answer: true },
            Judge,
            Acknowledge,
        ];
        actions.extend((0..CONNECTIONS).flat_map(|at| steps.map(|step| (at, step))));
    }

    fn next_state(&self, before: &State, (at, step): Self::Action) -> Option<State> {
        let mut state = before.clone();
        let may_send = before.sent < self.requests
            && before
                .connections
                .iter()
                .all(|connection| connection.is_closed || connection.stage == Stage::Idle);
        let connection = &mut state.connections[at];
        let Connection { is_accepted, is_closed, .. } = *connection;
        match (step, connection.stage) {
            (Step::Accept, _) if !is_accepted => {
                connection.is_accepted = true;
                connection.present = if self.has(Rule::OpeningShowsNothing) { 0 } else { state.clock };
            }
            (Step::Send(value), Stage::Idle) if may_send && !is_closed => {
                state.sent += 1;
                connection.stage = Stage::Sent(Request { number: state.sent, value });
            }
            (Step::GiveUp, stage) if stage != Stage::Idle => connection.is_closed = true,
            (Step::Arrive { follows_answer }, Stage::Sent(request)) if is_accepted => {
                connection.answered = if follows_answer { state.clock } else { 0 };
                connection.has_missed_bytes |= is_closed && follows_answer;
                state.clock += 1;
                connection.stage = Stage::Arrived(request, state.clock);
                if self.are_commits {
                    self.judge(&mut state, at, request, before.clock + 1);
                }
            }
            (Step::Judge, Stage::Arrived(request, arrived)) => self.judge(&mut state, at, request, arrived),
            (Step::Acknowledge, Stage::Probed(request, arrived, shows)) if !connection.has_missed_bytes => {
                (connection.stage, connection.present) = (Stage::Arrived(request, arrived), shows);
                if !self.has(Rule::JudgeAgain) {
                    self.carry_out(&mut state, at, request, arrived);
                } else if self.are_commits {
                    self.judge(&mut state, at, request, arrived);
                }
            }
            _ => return None,
        }
        // The connections are all alike.
        state.connections.sort();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("no request undoes a later one that was confirmed", |_, state: &State| {
            state.confirmed.is_none_or(|last| last.value == state.value || last.number < state.changed_by)
        })]
    }
}

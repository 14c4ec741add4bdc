//! A follower and its leader, while `one.round.acks.enable` is turned on and off.
//!
//! An acknowledgement waits until the follower has synced a high watermark above it, unless the follower has *waived* that.
//! Its disk must at all times say how far records may have been acknowledged, or it would give some up without an alarm.
//! Only the follower reads the setting, whenever it likes. Messages arrive in order, at any time or never.

use stateright::{Model, Property};

use crate::Verdict;
use crate::list::List;

const NO_LIMIT: u8 = u8::MAX;

/// A rule that can be switched off.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// The leader hears of a waiver only once it is synced.
    WaiverAwaitsTheSync,
    /// A leader forgets a waiver when the follower opens another session.
    WaiverIsOfASession,
    /// The follower ends its waiver only on the answer to that...
    EndAwaitsTheLeader,
    /// ...and keeps it for what the leader has committed by then.
    WaiverStaysForThePast,
}

#[derive(Clone, Copy, Debug)]
pub struct Waivers {
    pub writes: u8,
    /// Each follows a change of the setting, a crash or a broken link.
    pub sessions: u8,
    pub without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Log {
    end: u8,
    committed: u8,
    waived_until: u8,
}

/// In a session, a log is synced this far and lets writes be acknowledged this far. The first is the opening.
type Progress = (u8, u8, u8);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    written: Log,
    synced: Log,
    session: u8,
    waives: bool,
    has_begun: bool,
    to_leader: List<Progress, 4>,
    heard: Progress,
    /// The leader's answer to an opening: the session, and its high watermark at the time.
    begin: (u8, u8),
    committed: u8,
    acknowledged: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Open { waives: bool, after_crash: bool },
    Begin,
    Append,
    HearWatermark,
    Sync,
    Confirm,
    LeaderHears,
    Commit,
}

impl Waivers {
    pub fn check(self, threads: usize) -> Verdict {
        Verdict::of(self, threads)
    }

    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }
}

impl Model for Waivers {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend([Step::Sync, Step::Commit]);
        if state.to_leader.len() < 4 {
            for (waives, after_crash) in [(false, false), (false, true), (true, false), (true, true)] {
                steps.extend((state.session < self.sessions).then_some(Step::Open { waives, after_crash }));
            }
            steps.extend(state.has_begun.then_some(Step::Confirm));
        }
        steps.extend((!state.to_leader.is_empty()).then_some(Step::LeaderHears));
        steps.extend((!state.has_begun && state.begin.0 == state.session).then_some(Step::Begin));
        steps.extend((state.has_begun && state.written.end < self.writes).then_some(Step::Append));
        steps.extend(state.has_begun.then_some(Step::HearWatermark));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut it = *state;
        match step {
            Step::Open { waives, after_crash } => {
                it.written = if after_crash { it.synced } else { it.written };
                (it.session, it.waives, it.has_begun) = (it.session + 1, waives, false);
                it.to_leader.push((it.session, 0, 0));
                if !waives && !self.keeps(Rule::EndAwaitsTheLeader) {
                    it.written.waived_until = it.committed;
                }
            }
            Step::Begin => {
                let past = if self.keeps(Rule::WaiverStaysForThePast) { it.begin.1 } else { 0 };
                it.written.waived_until =
                    if it.waives { NO_LIMIT } else { it.written.waived_until.min(past) };
                it.has_begun = true;
            }
            Step::Append => it.written.end += 1,
            Step::HearWatermark => it.written.committed = it.committed,
            Step::Sync => it.synced = it.written,
            Step::Confirm => {
                let is_synced = it.synced == it.written || !self.keeps(Rule::WaiverAwaitsTheSync);
                let allowed = if it.waives && is_synced { NO_LIMIT } else { it.synced.committed };
                it.to_leader.push((it.session, it.synced.end, allowed));
            }
            Step::LeaderHears => {
                let (session, end, allowed) = it.to_leader[0];
                it.to_leader = it.to_leader[1..].iter().copied().collect();
                if session != it.heard.0 {
                    it.begin = (session, it.committed);
                    it.heard.2 = if self.keeps(Rule::WaiverIsOfASession) { 0 } else { it.heard.2 };
                }
                it.heard = (session, end, it.heard.2.max(allowed));
            }
            Step::Commit => it.committed = it.committed.max(it.heard.1),
        }
        it.acknowledged = it.acknowledged.max(it.committed.min(it.heard.2));
        Some(it)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("the disk says what may have been acknowledged", |_, it: &State| {
            it.acknowledged <= it.synced.committed.max(it.synced.waived_until)
        })]
    }
}

//! Three replicas of a partition. Any number may come back with old, empty or damaged disks, or be given up as gone, as
//! long as one that is in sync remembers. Or all may come back with new disks, which their registrations show.
//!
//! The metadata log is one list of views, and each broker stands anywhere in it. Fencing is left out, since
//! the failure detector may be wrong: the controller may at any time do whatever some verdict would allow.
//! There is no bag of messages. An epoch entry stays in the state for good, so its appends can arrive however late.
//! Acknowledgements, reports and proposals arrive at once and are acted on at any later time, or never.

mod broker;
mod controller;
mod delegation;
mod eager;
mod faults;
mod state;

use stateright::{Model, Property};

use crate::Verdict;
use state::State;

/// A rule that can be switched off.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A registration turns Trusted into Suspect, unless the run is a verified restart.
    EveryStartIsSuspect,
    /// A run is a verified restart only if its disk has all that the machine's sync watermark names...
    SyncWatermarksAreCompared,
    /// ...and has been whole ever since the run that is on record.
    VerifiedRestartsContinueTheRecord,
    /// A leader's registration ends its epoch.
    RestartEndsTheEpoch,
    /// A started broker follows nobody until it has applied its registration.
    FollowingAwaitsRegistration,
    /// A leader forgets what a follower acknowledged when it learns of a new incarnation.
    ProgressIsOfAnIncarnation,
    /// Only what is synced is acknowledged.
    AcksAwaitTheSync,
    /// The high watermark waits for every member's stamp.
    WatermarkAwaitsStamps,
    /// The high watermark waits for suspect members.
    WatermarkAwaitsSuspects,
    /// The high watermark waits for proposed members.
    WatermarkAwaitsProposed,
    /// A proposed member has synced the high watermark...
    JoiningNeedsTheWatermark,
    /// ...and its stamp, and so the start of the epoch.
    JoiningNeedsTheStamp,
    /// A proposal may keep a trusted member that has not answered, but not a suspect.
    OnlyTheTrustedStayUnheard,
    /// The controller refuses a proposal made at another version...
    ProposalsNameTheVersion,
    /// ...or with another incarnation of a member.
    ProposalsNameIncarnations,
    /// A leader stops counting a refused proposal only if no copy of it can still be accepted.
    RefusalIsFinal,
    /// The controller drops a follower, be it dead, demoted or only lagging, only while two trusted members remain.
    DropsLeaveTwoTrusted,
    /// An election among suspects takes a report of every member that is not gone...
    EveryMemberReports,
    /// ...made in the leaderless epoch...
    ReportsAreOfTheEpoch,
    /// ...by the members' registered incarnations...
    ReportsAreOfAnIncarnation,
    /// ...and ranks them by stamp, not by the last record's epoch.
    ReportsRankByStamp,
    /// A deposed leader lets a shorter log win, but only if that has all that its epoch has committed...
    WinnersHoldTheWatermark,
    /// ...or, if that was nothing, all that the leader had before.
    WinnersHoldWhatCameBefore,
    /// One of the members must still have its disk.
    SomeMemberKeepsItsDisk,
    /// The record of a replica's damage ends the epoch, whoever leads, and with it all earlier progress.
    DamageEndsTheEpoch,
    /// A damaged replica cuts its log only once it has applied that record, even if it seems to be Behind.
    CutAwaitsItsRecord,
    /// Until then it may acknowledge new writes, but no leader vouches for it on those.
    VouchingAwaitsTheCut,
    /// The cut clears the stamp.
    CutClearsTheStamp,
    /// The assumption: a disk counts as forgetful past its registration, for as long as it is Suspect.
    ForgetfulWhileSuspect,
    /// A leader delegates the commit only of what it has synced...
    DelegationAwaitsTheSync,
    /// ...and of nothing while it has proposed a new member.
    DelegationAwaitsProposed,
    /// A follower commits by itself only what it has synced...
    FollowersAwaitTheirOwnSync,
    /// ...and what the other follower says that it holds...
    FollowersAwaitTheirFellow,
    /// ...which that says only once it has synced...
    FellowsTellOnlyWhatIsSynced,
    /// ...and which counts only from the run that the leader has named.
    WordsAreOfARun,
    /// A proposed member has synced all that was delegated.
    JoiningNeedsWhatIsDelegated,
    /// So has a shorter log that a deposed leader lets win.
    WinnersHoldWhatIsDelegated,
}

/// The model, and how far to explore it. It begins with broker 0 leading two or three in-sync replicas, and no
/// bound counts that first election.
#[derive(Clone, Copy, Debug)]
pub struct Replicas {
    /// Three, or two if the third is Behind and stays away.
    pub live: usize,
    /// The third begins Behind, as a slow broker is. Otherwise both beginnings are explored.
    pub third_begins_out: bool,
    pub writes: u8,
    pub elections: u8,
    /// Changes to who is in sync, by the controller or on a leader's proposal.
    pub set_changes: u8,
    /// Restarts that lose what was not synced.
    pub crashes: u8,
    /// The same, on a machine that keeps its memory.
    pub process_crashes: u8,
    /// Times that an operator says of a broker that it is gone, rightly or not.
    pub absentees: u8,
    /// Restarts with an old or an empty disk.
    pub rollbacks: u8,
    /// Restarts with a new disk. They may leave no member that remembers.
    pub replacements: u8,
    pub damages: u8,
    /// Times that a leader lets its followers commit by themselves.
    pub delegations: u8,
    pub without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Broker(usize, broker::Step),
    Controller(controller::Step),
    Fault(usize, faults::Step),
}

impl Replicas {
    pub fn check(self, threads: usize) -> Verdict {
        Verdict::of(self, threads)
    }

    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }
}

impl Model for Replicas {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let most_in_sync = if self.third_begins_out { 2 } else { self.live };
        let mut states: Vec<State> = (2..=most_in_sync).map(State::first).collect();
        states.iter_mut().for_each(|state| self.take_backups(state));
        states
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        // A loss shows only between two leaders, so there is nothing to find once the last is alone.
        if state.used.elections == self.elections && !state.has_a_lagging_leader() {
            return;
        }
        self.controller_steps(state, |step| steps.push(Step::Controller(step)));
        for broker in 0..self.live {
            self.broker_steps(state, broker, |step| steps.push(Step::Broker(broker, step)));
            self.fault_steps(state, broker, |step| steps.push(Step::Fault(broker, step)));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut state = *state;
        match step {
            Step::Broker(broker, step) => self.broker_takes(&mut state, broker, step),
            Step::Controller(step) => self.controller_takes(&mut state, step),
            Step::Fault(broker, step) => self.fault_strikes(&mut state, broker, step),
        }
        self.take_eager_steps(&mut state);
        self.end_forgetfulness(&mut state);
        self.take_backups(&mut state);
        state.has_a_member_that_remembers().then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("one leader an epoch", |_, state: &State| state.has_one_leader_an_epoch()),
            Property::always("leaders hold what was acknowledged or read", |_, state: &State| {
                state.leaders_hold_what_was_committed()
            }),
        ]
    }
}

//! Three copies of a partition whose epochs and offsets are given out twice: by brokers that are restored from a backup
//! along with their metadata, or by a machine that is reverted to a snapshot with its memory.
//!
//! [`replicas`](crate::replicas) has late metadata, late messages and unsynced writes. Here every step is synced at once,
//! and only a reverted machine is behind the metadata. Nobody notices a revert but by comparing logs.
//!
//! A write counts as acknowledged here once every member knows that it is committed. `replicas` has the moments before.

mod session;
mod state;
mod steps;

use stateright::{Model, Property};

use crate::Verdict;
use state::State;
use steps::Step;

/// A rule that can be switched off.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// Logs share an epoch only if the same run wrote it in both.
    WritersAreCompared,
    /// A log remembers the epochs whose records it has deleted.
    HistoryIsKept,
    /// A session begins by comparing the batches above the follower's high watermark...
    TailsAreCompared,
    /// ...or above the leader's, if that is lower...
    LeadersTailIsCompared,
    /// ...and the last committed batch of a follower that is out of sync.
    OutsidersLastBatchIsCompared,
    /// The follower cuts from the first batch that differs, and not from its high watermark.
    CutIsWhereLogsDiffer,
    /// A leader gives up if a trusted follower knows of a later commit, whose records the leader lacks...
    LeaderYieldsToTheTrusted,
    /// ...or if a suspect does...
    LeaderYieldsToSuspects,
    /// ...or if either has the stamp of the leader's epoch, and any record that the leader lacks.
    LeaderYieldsToItsOwnStamp,
    /// It clears its stamp first.
    YieldingClearsTheStamp,
    /// The assumption: after a revert, the last copy of a record that was acknowledged or read is heard before it is dropped.
    SomeHolderIsHeard,
}

/// The model, and how far to explore it. It begins with broker 0 leading two or three in-sync replicas.
#[derive(Clone, Copy, Debug)]
pub struct Histories {
    pub writes: u8,
    pub elections: u8,
    pub set_changes: u8,
    /// Of one broker, or of all at once.
    pub restarts: u8,
    /// Each deletes all that its leader has committed.
    pub deletions: u8,
    pub fault: Fault,
    /// Goes beyond the assumption. Records may then be lost, but copies must still agree, and a loss must be told.
    pub holders_may_be_away: bool,
    pub without: Option<Rule>,
}

/// It strikes once, and goes back to any earlier moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// The metadata and brokers 0 and 1 go back, and go on without broker 2.
    Restore,
    Revert,
}

impl Histories {
    pub fn check(self, threads: usize) -> Verdict {
        Verdict::of(self, threads)
    }

    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }
}

impl Model for Histories {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::first(2), State::first(3)]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend(Step::all().filter(|&step| self.allows(state, step)));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut state = *state;
        self.take(&mut state, step);
        state.commit_and_acknowledge();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("a follower holds its leader's records", |_, state: &State| {
                state.copies_agree()
            }),
            Property::always("nothing that was acknowledged is lost", |model: &Self, state: &State| {
                model.holders_may_be_away || state.has_lost_nothing()
            }),
            Property::always("alarms are exact", |_, state: &State| !state.harm.is_alarm_wrong),
            Property::always("no copy of a leader's record is cut", |_, state: &State| {
                !state.harm.is_cut_needless
            }),
            Property::always("a log that has yielded does not win again", |_, state: &State| {
                !state.harm.wins_in_vain
            }),
        ]
    }
}

//! Raft among voters of which any number may come back with old or empty disks.
//!
//! There is no bag of messages. A campaign, and the epoch entry it may become, stays in the state for good, so its
//! requests can arrive at any time, in any order, twice or never, even after their sender has restarted. A
//! reply counts as soon as it is sent and is never taken back while its campaign runs, which is the worst that a delay can do.
//! A voter syncs before it replies, so a write lost in a crash is a request that never arrived; a leader
//! sends entries before it syncs them, so it appends to its own disk as it does to any other.

mod anchors;
mod muster;
mod recovery;
mod state;
mod steps;
mod verified_restarts;

use stateright::{Model, Property};

use crate::Verdict;
use state::State;
use steps::Step;

/// A rule that can be switched off.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A suspect's vote counts only if every voter agrees.
    SuspectVotesCountLess,
    /// So does a suspect candidate's vote for itself.
    OwnVoteIsSuspectToo,
    /// So does a suspect's acknowledgement.
    SuspectAcksCountLess,
    /// One more than a majority is not enough for either.
    EveryVoterMustAgree,
    /// A vote is for one incarnation of the candidate, and is not repeated for the next.
    VoteIsForAnIncarnation,
    /// A candidate ignores votes that were sent to its earlier incarnations.
    RepliesNameTheirRecipient,
    /// A heartbeat's commit index rests only on what its recipient's present incarnation acknowledged.
    ProgressIsOfAnIncarnation,
    /// An incarnation's name is random: a counter on the disk would roll back with it.
    IncarnationsNeverRepeat,
    /// A voter is suspect until its registration has committed...
    TrustAwaitsTheCommit,
    /// ...and a leader has told it so through Raft, with the entry in its own log.
    TrustAwaitsTheOwnLog,
    /// A suspect does vote, or nobody could lead after a blackout.
    SuspectsStillVote,
    /// While there are anchors, a quorum without them is none...
    AnchorsAreRequired,
    /// ...and if they are a majority, so that a suspect among them counts, a quorum needs two of them.
    TwoOfManyAnchorsAreRequired,
    /// Of those, only one may have restarted.
    OnlyOneAnchorMayBeSuspect,
    /// Anchors that are fewer than a majority suffice only while none of them has restarted...
    FewAnchorsMustBeTrusted,
    /// ...and only together with enough others to make a majority.
    AnchorsNeedAMajority,
    /// One entry makes the anchors required, and only the next makes them sufficient.
    AnchorsAreRequiredFirst,
    /// They are lifted in two entries as well.
    AnchorsAreRequiredLast,
    /// A voter that stores a proposal stores with it that all earlier entries are committed.
    ProposalsCarryTheCommit,
    /// A sync watermark vouches only for a disk that has all that it names.
    SyncWatermarksAreCompared,
    /// A verified restart does not count where the log registers a run that came between it and its sync watermark...
    VerifiedRestartsAreLookedUp,
    /// ...whether or not that entry is known to be committed.
    VerifiedRestartsAreLookedUpToTheEnd,
    /// Where a suspect is needed, votes add up only among runs that were all alive at one moment before them...
    VotesNeedAMuster,
    /// ...and so do acknowledgements.
    AcksNeedAMuster,
    /// However many are said to be gone, the rest must be a majority.
    AMajorityRemains,
    /// The assumption: of those who took part in an election or stored a decision, one still remembers it.
    SomebodyRemembers,
    /// The other assumption: no majority goes back at once together with its sync watermarks.
    FewSyncWatermarksGoBack,
}

/// The model, and how far to explore it. It begins with voter 0 elected in term 1 by a bare majority.
#[derive(Clone, Copy, Debug)]
pub struct Voters {
    pub voters: usize,
    /// Campaigns after the first.
    pub campaigns: u8,
    pub entries: u8,
    /// Restarts with the disk intact.
    pub crashes: u8,
    /// Restarts with an old or an empty disk.
    pub rollbacks: u8,
    /// No disk rolls back while the last that did is still suspect. That leaves room to explore more of the rest.
    pub one_at_a_time: bool,
    /// Restarts that leave a disk and its sync watermark behind, to which the voter may return.
    pub moves: u8,
    /// How many voters an operator may say are gone: any of them, at any time, and whether or not they are.
    pub gone: usize,
    /// How many of the voters a leader may make anchors.
    pub anchors: usize,
    /// Entries that set or lift the anchors, on top of the other `entries`.
    pub anchorings: u8,
    /// Without musters more can happen, in far fewer states. So a search that holds without them leaves them out.
    pub has_musters: bool,
    /// Whether to try a recovery from every state as well, which is slow.
    pub tries_recovery: bool,
    pub without: Option<Rule>,
}

impl Voters {
    pub fn check(self, threads: usize) -> Verdict {
        Verdict::of(self, threads)
    }

    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn majority(&self) -> usize {
        self.voters / 2 + 1
    }

    /// How many must agree if too few of them are trusted.
    fn everybody(&self) -> usize {
        match self.without {
            Some(Rule::EveryVoterMustAgree) => self.majority() + 1,
            Some(Rule::AMajorityRemains) => self.voters - self.gone,
            _ => self.majority().max(self.voters - self.gone),
        }
    }

    /// Every set of so many voters.
    fn sets_of(&self, size: usize) -> impl Iterator<Item = Vec<usize>> {
        let voters = self.voters;
        let sets = (0u32..1 << voters).filter(move |set| set.count_ones() as usize == size);
        sets.map(move |set| (0..voters).filter(|voter| set >> voter & 1 == 1).collect())
    }
}

impl Model for Voters {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        self.sets_of(self.anchors).map(|anchors| State::first(self, &anchors)).collect()
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        self.possible_steps(state, steps);
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let forgets = matches!(step, Step::RollBack { .. } | Step::Return { .. });
        let next = self.take(*state, step);
        let old_sync_watermarks = next.voters.iter().filter(|voter| voter.has_old_sync_watermark).count();
        // What a minority can forget for good was never safely decided.
        let is_majority = usize::from(next.rollbacks + next.returns) >= self.majority();
        let is_ruled_out =
            self.keeps(Rule::SomebodyRemembers) && forgets && is_majority && !next.is_remembered()
                || self.keeps(Rule::FewSyncWatermarksGoBack) && old_sync_watermarks >= self.majority();
        (!is_ruled_out).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("one leader a term", |_, state: &State| state.has_one_leader_a_term()),
            Property::always("leaders hold what was committed", |_, state: &State| {
                state.leaders_hold_what_was_committed()
            }),
            Property::always("voters apply only what was committed", |model, state: &State| {
                state.heartbeats_are_true(model)
            }),
            Property::always("all who are not gone can recover", |model: &Self, state| {
                !model.tries_recovery || model.can_recover(state)
            }),
            Property::always("a majority that has forgotten nothing can recover", |model: &Self, state| {
                !model.tries_recovery || model.verified_restarts_can_recover(state)
            }),
            Property::always("sufficient anchors can recover", |model: &Self, state| {
                !model.tries_recovery || model.anchors_can_recover(state)
            }),
        ]
    }
}

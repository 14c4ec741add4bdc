//! The voters' rules are enough, and none can go. Executions are numbered as in the design's section 8.

mod table;

use shoal_model::voters::{Rule, Voters};
use table::{holds, needs};

const THREE: Voters = Voters {
    voters: 3,
    campaigns: 2,
    entries: 2,
    crashes: 0,
    rollbacks: 2,
    tries_recovery: false,
    without: None,
};
const FIVE: Voters = Voters { voters: 5, campaigns: 1, entries: 1, ..THREE };
const BLACKOUT: Voters = Voters { campaigns: 0, crashes: 5, rollbacks: 0, tries_recovery: true, ..FIVE };

holds! {
    three_voters_survive_two_rollbacks_in_turn: THREE;
    five_voters_survive_two_rollbacks_in_turn: FIVE;
    five_voters_survive_a_rollback_among_rival_candidates: Voters { campaigns: 2, rollbacks: 1, ..FIVE };
    /// Execution 4.
    any_four_of_five_recover_from_a_blackout: BLACKOUT;
    three_voters_recover_from_crashes_and_a_rollback: Voters { voters: 3, campaigns: 1, crashes: 2, rollbacks: 1, ..BLACKOUT };
    #[ignore = "takes up to a few minutes"]
    three_voters_survive_a_crash_as_well: Voters { crashes: 1, ..THREE };
    #[ignore = "takes up to a few minutes"]
    three_voters_survive_three_campaigns: Voters { campaigns: 3, rollbacks: 1, ..THREE };
    #[ignore = "takes up to a few minutes"]
    five_voters_survive_with_two_entries: Voters { entries: 2, ..FIVE };
    #[ignore = "takes up to a few minutes"]
    five_voters_survive_two_rollbacks_among_rival_candidates: Voters { campaigns: 2, ..FIVE };
}

needs! {
    /// Execution 3.
    a_forgotten_vote_would_be_cast_again: SuspectVotesCountLess, THREE;
    a_candidate_would_forget_whom_it_voted_for: OwnVoteIsSuspectToo, THREE;
    /// Execution 3.
    a_forgotten_term_would_let_an_old_leader_commit: SuspectAcksCountLess, THREE;
    a_leader_would_be_voted_into_its_own_term_again: VoteIsForAnIncarnation, THREE;
    votes_for_an_earlier_incarnation_would_elect_the_next: RepliesNameTheirRecipient, THREE;
    /// Execution 8.
    a_heartbeat_would_commit_entries_that_are_gone: ProgressIsOfAnIncarnation, THREE;
    an_old_registration_would_vouch_for_a_new_start: IncarnationsNeverRepeat, THREE;
    a_deposed_leader_would_vouch: TrustAwaitsTheCommit, THREE;
    a_voter_would_be_trusted_with_an_empty_log: TrustAwaitsTheOwnLog, FIVE;
    a_blackout_would_be_for_good: SuspectsStillVote, BLACKOUT;
    two_disks_at_once_are_too_many: ForgetfulWhileSuspect, THREE;
    a_lingering_rival_adds_up_two_rollbacks: ForgetfulWhileRivalsRemain, FIVE;
}

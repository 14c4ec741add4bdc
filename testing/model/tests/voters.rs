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
    one_at_a_time: false,
    moves: 0,
    gone: 0,
    anchors: 0,
    anchorings: 0,
    has_musters: false,
    tries_recovery: false,
    without: None,
};
const FIVE: Voters = Voters { voters: 5, campaigns: 1, entries: 1, ..THREE };
/// Two disks forget, at once or in turn, while a leader or a candidate that they have left behind may still count their answers.
const IN_TURN: Voters = Voters { has_musters: true, ..FIVE };
const BLACKOUT: Voters = Voters { campaigns: 0, crashes: 5, rollbacks: 0, tries_recovery: true, ..FIVE };
/// Two of three are anchors, which are set and lifted again.
const ANCHORED: Voters =
    Voters { anchors: 2, anchorings: 4, campaigns: 1, entries: 0, rollbacks: 1, ..THREE };
/// They are only set, and an entry follows.
const ANCHORED_FOR_GOOD: Voters = Voters { anchorings: 2, entries: 1, ..ANCHORED };
const BOTH_ANCHORS: Voters = Voters { rollbacks: 2, entries: 0, has_musters: true, ..ANCHORED_FOR_GOOD };
/// What a clean stop leaves behind.
const ONE_ANCHOR: Voters = Voters { anchors: 1, ..ANCHORED_FOR_GOOD };
const ANCHORS_RESTART: Voters =
    Voters { campaigns: 0, entries: 0, crashes: 2, tries_recovery: true, ..ANCHORED_FOR_GOOD };
/// A voter goes on elsewhere, and may return to the disk and the sync watermark that it left.
const MOVED: Voters = Voters { moves: 1, rollbacks: 0, campaigns: 1, ..THREE };

holds! {
    three_voters_survive_two_rollbacks_in_turn: Voters { one_at_a_time: true, ..THREE };
    three_voters_survive_a_rollback_among_rival_candidates: Voters { rollbacks: 1, ..THREE };
    three_voters_survive_two_rollbacks_among_rival_candidates: Voters { entries: 1, has_musters: true, ..THREE };
    three_voters_survive_two_rollbacks_with_two_entries: Voters { campaigns: 1, has_musters: true, ..THREE };
    #[ignore = "needs over 9 GB, and has not been finished"]
    unfinished_three_voters_survive_two_rollbacks_with_rivals_and_two_entries: Voters { has_musters: true, ..THREE };
    five_voters_survive_two_rollbacks: IN_TURN;
    five_voters_survive_a_rollback_among_rival_candidates: Voters { campaigns: 2, rollbacks: 1, ..FIVE };
    three_voters_survive_as_many_rollbacks: Voters { voters: 3, rollbacks: 3, ..IN_TURN };
    #[ignore = "takes up to a few minutes"]
    three_voters_survive_as_many_rollbacks_with_two_entries: Voters { voters: 3, rollbacks: 3, entries: 2, ..IN_TURN };
    #[ignore = "takes up to a few minutes"]
    five_voters_survive_three_rollbacks: Voters { rollbacks: 3, ..IN_TURN };
    two_anchors_may_both_roll_back: BOTH_ANCHORS;
    five_voters_recover_from_a_blackout: BLACKOUT;
    /// Execution 4.
    any_four_of_five_recover_from_a_blackout_if_the_fifth_is_gone: Voters { gone: 1, ..BLACKOUT };
    going_on_without_any_voters_loses_nothing_while_no_disk_is_old: Voters { gone: 2, crashes: 1, rollbacks: 0, ..THREE };
    going_on_without_one_of_five_survives_one_old_disk: Voters { gone: 1, rollbacks: 1, ..FIVE };
    three_voters_recover_from_crashes_and_a_rollback: Voters { voters: 3, campaigns: 1, crashes: 2, rollbacks: 1, ..BLACKOUT };
    two_anchors_survive_a_rollback: ANCHORED_FOR_GOOD;
    one_anchor_survives_a_rollback: ONE_ANCHOR;
    anchors_are_lifted_safely: ANCHORED;
    two_anchors_recover_without_the_third_voter: ANCHORS_RESTART;
    one_anchor_recovers_with_either_other_voter: Voters { anchors: 1, ..ANCHORS_RESTART };
    three_anchors_recover_without_the_other_two_voters: Voters { voters: 5, anchors: 3, crashes: 1, ..ANCHORS_RESTART };
    two_anchors_of_five_recover_with_any_third_voter: Voters { voters: 5, crashes: 0, ..ANCHORS_RESTART };
    a_verified_restart_of_three_may_return_at_any_time: MOVED;
    #[ignore = "takes up to a few minutes"]
    a_verified_restart_of_five_may_return_at_any_time: Voters { voters: 5, ..MOVED };
    a_bare_majority_of_verified_restarts_recovers: Voters { moves: 2, campaigns: 0, entries: 1, tries_recovery: true, ..MOVED };
    #[ignore = "takes up to a few minutes"]
    a_verified_restart_survives_two_campaigns: Voters { campaigns: 2, ..MOVED };
    #[ignore = "takes up to a few minutes"]
    a_verified_restart_may_return_to_two_anchors: Voters { moves: 1, rollbacks: 0, ..ANCHORED_FOR_GOOD };
    #[ignore = "takes up to a few minutes"]
    a_verified_restart_may_return_to_one_anchor: Voters { moves: 1, rollbacks: 0, ..ONE_ANCHOR };
    #[ignore = "takes up to a few minutes"]
    a_verified_restart_survives_a_second_move: Voters { moves: 2, has_musters: true, ..MOVED };
    #[ignore = "takes up to a few minutes"]
    a_verified_restart_survives_a_rollback: Voters { rollbacks: 1, has_musters: true, ..MOVED };
    #[ignore = "takes up to a few minutes"]
    three_voters_survive_a_crash_and_two_rollbacks_in_turn: Voters { crashes: 1, one_at_a_time: true, ..THREE };
    #[ignore = "takes up to a few minutes"]
    three_voters_survive_a_crash_as_well: Voters { crashes: 1, campaigns: 1, has_musters: true, ..THREE };
    #[ignore = "takes up to a few minutes"]
    three_voters_survive_three_campaigns: Voters { campaigns: 3, rollbacks: 1, ..THREE };
    #[ignore = "needs over 14 GB, and has not been finished"]
    unfinished_five_voters_survive_with_two_entries: Voters { entries: 2, ..IN_TURN };
    #[ignore = "needs over ten minutes, and has not been finished"]
    unfinished_five_voters_survive_two_rollbacks_among_rival_candidates: Voters { campaigns: 2, ..IN_TURN };
    #[ignore = "takes up to a few minutes"]
    two_anchors_are_lifted_around_an_entry: Voters { entries: 1, ..ANCHORED };
    #[ignore = "takes up to a few minutes"]
    one_anchor_is_lifted_around_an_entry: Voters { anchorings: 4, ..ONE_ANCHOR };
    #[ignore = "takes up to a few minutes"]
    two_anchors_survive_a_crash_as_well: Voters { crashes: 1, ..ANCHORED_FOR_GOOD };
    #[ignore = "takes up to a few minutes"]
    one_anchor_survives_a_crash_as_well: Voters { crashes: 1, ..ONE_ANCHOR };
    #[ignore = "takes up to a few minutes"]
    two_anchors_survive_two_campaigns: Voters { campaigns: 2, ..ANCHORED_FOR_GOOD };
    #[ignore = "takes up to a few minutes"]
    one_anchor_survives_two_campaigns: Voters { campaigns: 2, ..ONE_ANCHOR };
    #[ignore = "takes up to a few minutes"]
    two_anchors_survive_two_rollbacks_in_turn: Voters { rollbacks: 2, has_musters: true, ..ANCHORED_FOR_GOOD };
    #[ignore = "takes up to a few minutes"]
    one_anchor_survives_two_rollbacks_in_turn: Voters { rollbacks: 2, has_musters: true, ..ONE_ANCHOR };
    #[ignore = "takes up to a few minutes"]
    three_anchors_of_five_survive_a_rollback: Voters { voters: 5, anchors: 3, entries: 0, ..ANCHORED_FOR_GOOD };
    #[ignore = "takes up to a few minutes"]
    two_anchors_of_five_survive_a_rollback: Voters { voters: 5, entries: 0, ..ANCHORED_FOR_GOOD };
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
    a_sync_watermark_would_vouch_for_an_old_disk: SyncWatermarksAreCompared, THREE;
    a_verified_restart_would_forget_what_it_promised_elsewhere: VerifiedRestartsAreLookedUp, MOVED;
    a_candidate_would_overlook_its_own_last_entry: VerifiedRestartsAreLookedUpToTheEnd, MOVED;
    a_lingering_candidate_adds_up_a_late_return_and_a_rollback: VotesNeedAMuster, Voters { rollbacks: 1, has_musters: true, ..MOVED };
    what_every_disk_has_forgotten_is_lost: SomebodyRemembers, THREE;
    two_old_sync_watermarks_would_pass_for_two_crashes: FewSyncWatermarksGoBack, Voters { moves: 2, entries: 1, has_musters: true, ..MOVED };
    two_old_disks_would_outvote_an_absent_one: EveryVoterMustAgree, FIVE;
    two_old_anchors_would_outvote_an_absent_voter: OnlyOneAnchorMayBeSuspect, Voters { anchorings: 3, ..BOTH_ANCHORS };
    both_sides_of_a_cut_would_go_on_without_the_other: AMajorityRemains, Voters { gone: 2, rollbacks: 0, ..THREE };
    a_lingering_rival_adds_up_two_rollbacks: VotesNeedAMuster, Voters { has_musters: true, ..THREE };
    a_lingering_leader_adds_up_two_rollbacks: AcksNeedAMuster, Voters { voters: 3, entries: 2, ..IN_TURN };
    /// This is why a voter that has never restarted cannot simply vouch for one that has, even after a clean
    /// stop, and why nothing can be done for a crash while the third voter may be alive: the two others may
    /// have decided something without it.
    the_voter_that_seemed_dead_would_have_decided_with_the_one_that_forgot: AnchorsAreRequired, ONE_ANCHOR;
    a_restarted_anchor_would_be_the_only_one_in_a_quorum: TwoOfManyAnchorsAreRequired, ANCHORED_FOR_GOOD;
    a_lone_anchor_would_vouch_for_its_own_old_disk: FewAnchorsMustBeTrusted, ONE_ANCHOR;
    a_lone_anchor_would_hold_the_only_copy: AnchorsNeedAMajority, ONE_ANCHOR;
    a_voter_would_not_know_that_anchors_are_set: AnchorsAreRequiredFirst, ANCHORED_FOR_GOOD;
    an_anchor_would_not_know_that_it_is_lifted: AnchorsAreRequiredLast, ANCHORED;
    a_candidate_would_go_by_anchors_of_long_ago: ProposalsCarryTheCommit, ANCHORED;
    #[ignore = "takes up to a few minutes"]
    a_lingering_candidate_adds_up_two_rollbacks: VotesNeedAMuster, Voters { rollbacks: 2, has_musters: true, ..ANCHORED_FOR_GOOD };
}

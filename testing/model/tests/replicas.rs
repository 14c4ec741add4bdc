//! The replicas' rules are enough, and none can go. Executions are numbered as in the design's section 8.

mod table;

use shoal_model::replicas::{Replicas, Rule};
use table::{holds, needs};

const ROLLBACK: Replicas = Replicas {
    live: 3,
    third_begins_out: false,
    writes: 1,
    elections: 1,
    set_changes: 1,
    crashes: 0,
    process_crashes: 0,
    absentees: 0,
    rollbacks: 1,
    replacements: 0,
    damages: 0,
    delegations: 0,
    without: None,
};
const DAMAGE: Replicas = Replicas { rollbacks: 0, damages: 1, ..ROLLBACK };
const CRASH_AND_ROLLBACK: Replicas = Replicas { set_changes: 0, crashes: 1, ..ROLLBACK };
/// While a slow broker is out, one of the others loses power with its rack, one disk is rolled back, and the slow
/// one may be taken back at any moment.
const SLOW_BROKER_OUT: Replicas = Replicas { third_begins_out: true, crashes: 1, ..ROLLBACK };
const TWO_ROLLBACKS: Replicas = Replicas { rollbacks: 2, ..ROLLBACK };
const VERIFIED_RESTART: Replicas = Replicas { set_changes: 0, process_crashes: 1, ..ROLLBACK };
const ABSENTEE: Replicas = Replicas { set_changes: 0, absentees: 1, ..ROLLBACK };
const TWO_ELECTIONS: Replicas = Replicas { elections: 2, rollbacks: 0, ..ROLLBACK };
const PAIR: Replicas = Replicas { live: 2, writes: 2, elections: 3, set_changes: 0, ..ROLLBACK };
const CRASHING_PAIR: Replicas = Replicas { writes: 1, crashes: 1, ..PAIR };
const DAMAGED_PAIR: Replicas = Replicas { rollbacks: 0, damages: 1, ..PAIR };
const TWO_NEW_DISKS: Replicas = Replicas { rollbacks: 0, replacements: 2, ..ROLLBACK };
const DELEGATION: Replicas = Replicas { delegations: 1, ..ROLLBACK };
const DELEGATION_AND_CRASH: Replicas = Replicas { delegations: 1, ..CRASH_AND_ROLLBACK };

holds! {
    early_commits_survive_a_rollback: DELEGATION;
    early_commits_survive_a_crash_and_a_rollback: DELEGATION_AND_CRASH;
    early_commits_survive_damage: Replicas { delegations: 1, ..DAMAGE };
    early_commits_survive_two_elections_and_a_new_member: Replicas { delegations: 1, ..TWO_ELECTIONS };
    #[ignore = "takes up to a few minutes"]
    early_commits_survive_a_lost_rack_and_a_rollback_while_a_slow_broker_is_out: Replicas { delegations: 1, ..SLOW_BROKER_OUT };
    #[ignore = "takes up to a few minutes"]
    two_early_commits_survive_two_set_changes: Replicas { writes: 2, delegations: 2, set_changes: 2, rollbacks: 0, ..ROLLBACK };
    #[ignore = "takes up to a few minutes"]
    two_early_commits_survive_a_rollback: Replicas { writes: 2, delegations: 2, ..ROLLBACK };
    #[ignore = "takes up to a few minutes"]
    early_commits_of_a_pair_survive_a_rollback_and_three_elections: Replicas { delegations: 2, ..PAIR };
    #[ignore = "takes up to a few minutes"]
    early_commits_survive_a_blackout: Replicas { crashes: 3, rollbacks: 0, ..DELEGATION_AND_CRASH };
    writes_survive_a_rollback: ROLLBACK;
    writes_survive_damage: DAMAGE;
    writes_survive_a_crash_and_a_rollback: CRASH_AND_ROLLBACK;
    writes_survive_a_lost_rack_and_a_rollback_while_a_slow_broker_is_out: SLOW_BROKER_OUT;
    writes_survive_two_rollbacks_at_once_or_in_turn: TWO_ROLLBACKS;
    writes_survive_a_verified_restart_and_a_rollback: VERIFIED_RESTART;
    writes_survive_a_rollback_beside_a_broker_that_is_gone: ABSENTEE;
    writes_survive_two_elections_and_a_new_member: TWO_ELECTIONS;
    writes_survive_two_new_disks_at_once: TWO_NEW_DISKS;
    writes_survive_two_new_disks_and_a_crash_of_the_third: Replicas { set_changes: 0, crashes: 1, ..TWO_NEW_DISKS };
    nobody_leads_after_three_new_disks: Replicas { set_changes: 0, replacements: 3, ..TWO_NEW_DISKS };
    a_pair_survives_a_rollback_and_three_elections: PAIR;
    a_pair_survives_damage_and_three_elections: DAMAGED_PAIR;
    #[ignore = "takes up to a few minutes"]
    writes_survive_two_rollbacks_and_a_crash_of_the_third: Replicas { rollbacks: 2, ..CRASH_AND_ROLLBACK };
    #[ignore = "takes up to a few minutes"]
    writes_survive_a_verified_restart_a_rollback_and_a_new_member: Replicas { set_changes: 1, ..VERIFIED_RESTART };
    #[ignore = "takes up to a few minutes"]
    writes_survive_an_absentee_a_rollback_and_a_new_member: Replicas { set_changes: 1, ..ABSENTEE };
    #[ignore = "takes up to a few minutes"]
    writes_survive_three_rollbacks: Replicas { set_changes: 0, rollbacks: 3, ..ROLLBACK };
    #[ignore = "takes up to a few minutes"]
    writes_survive_two_rollbacks_and_two_elections: Replicas { elections: 2, set_changes: 0, ..TWO_ROLLBACKS };
    #[ignore = "takes up to a few minutes"]
    a_pair_survives_a_verified_restart_as_well: Replicas { writes: 1, process_crashes: 1, ..PAIR };
    #[ignore = "takes up to a few minutes"]
    a_pair_survives_a_crash_as_well: CRASHING_PAIR;
    #[ignore = "takes up to a few minutes"]
    writes_survive_a_rollback_two_elections_and_a_new_member: Replicas { elections: 2, ..ROLLBACK };
    #[ignore = "takes up to a few minutes"]
    writes_survive_damage_two_elections_and_a_new_member: Replicas { elections: 2, ..DAMAGE };
    #[ignore = "takes up to a few minutes"]
    writes_survive_a_rollback_and_damage_in_turn: Replicas { damages: 1, ..ROLLBACK };
    #[ignore = "takes up to a few minutes"]
    writes_survive_a_crash_a_rollback_and_two_set_changes: Replicas { set_changes: 2, ..CRASH_AND_ROLLBACK };
    #[ignore = "takes up to a few minutes"]
    writes_survive_a_blackout: Replicas { crashes: 3, rollbacks: 0, ..CRASH_AND_ROLLBACK };
}

needs! {
    /// Execution 1.
    a_restored_disk_would_be_elected: EveryStartIsSuspect, ROLLBACK;
    a_leader_would_begin_its_epoch_twice: RestartEndsTheEpoch, ROLLBACK;
    /// Execution 2.
    a_restored_broker_would_follow_a_deposed_leader: FollowingAwaitsRegistration, ROLLBACK;
    old_acknowledgements_would_vouch_for_a_restored_disk: ProgressIsOfAnIncarnation, ROLLBACK;
    an_acknowledged_write_would_be_missing_from_a_report: AcksAwaitTheSync, CRASH_AND_ROLLBACK;
    a_holder_would_be_outranked_for_want_of_its_stamp: WatermarkAwaitsStamps, CRASHING_PAIR;
    a_suspect_would_report_without_the_write: WatermarkAwaitsSuspects, Replicas { rollbacks: 0, absentees: 2, ..CRASH_AND_ROLLBACK };
    a_member_would_be_admitted_behind_the_leaders_back: WatermarkAwaitsProposed, ROLLBACK;
    a_member_would_join_without_this_epochs_writes: JoiningNeedsTheWatermark, ROLLBACK;
    /// Execution 6.
    a_member_would_join_without_the_last_epochs_writes: JoiningNeedsTheStamp, TWO_ELECTIONS;
    a_silent_suspect_would_be_vouched_for: OnlyTheTrustedStayUnheard, ROLLBACK;
    a_proposal_would_land_after_it_stopped_counting: ProposalsNameTheVersion, ROLLBACK;
    a_proposal_would_admit_a_restored_disk: ProposalsNameIncarnations, ROLLBACK;
    a_copy_of_a_refused_proposal_would_land: RefusalIsFinal, ROLLBACK;
    dropping_slow_followers_would_leave_one_disk_to_forget: DropsLeaveTwoTrusted, Replicas { set_changes: 2, ..ROLLBACK };
    a_slow_broker_would_be_taken_back_without_the_write: JoiningNeedsTheWatermark, SLOW_BROKER_OUT;
    two_restored_disks_would_outvote_an_absent_one: EveryMemberReports, Replicas { set_changes: 0, ..TWO_ROLLBACKS };
    a_sync_watermark_would_vouch_for_a_restored_disk: SyncWatermarksAreCompared, ROLLBACK;
    a_second_restart_would_clear_a_restored_disk: VerifiedRestartsContinueTheRecord, VERIFIED_RESTART;
    a_leader_would_make_way_for_a_restored_disk: WinnersHoldTheWatermark, ROLLBACK;
    so_would_one_that_has_committed_nothing: WinnersHoldWhatCameBefore, PAIR;
    two_empty_disks_would_lead_if_they_alone_were_in_sync: SomeMemberKeepsItsDisk, TWO_NEW_DISKS;
    /// Execution 7.
    an_old_report_would_lose: ReportsAreOfTheEpoch, ROLLBACK;
    a_restored_disk_would_win_on_its_old_report: ReportsAreOfAnIncarnation, ROLLBACK;
    /// Execution 5.
    a_restored_disk_would_win_on_its_last_record: ReportsRankByStamp, PAIR;
    old_acknowledgements_would_vouch_for_a_cut_log: DamageEndsTheEpoch, DAMAGE;
    a_log_would_be_cut_after_its_admission: CutAwaitsItsRecord, DAMAGE;
    a_damaged_log_would_be_vouched_for_and_then_cut: VouchingAwaitsTheCut, DAMAGE;
    a_cut_log_would_win_on_its_stamp: CutClearsTheStamp, DAMAGED_PAIR;
    every_member_at_once_is_too_many: ForgetfulWhileSuspect, TWO_ROLLBACKS;
    a_follower_would_commit_what_its_leader_then_loses: DelegationAwaitsTheSync, DELEGATION_AND_CRASH;
    a_follower_would_commit_without_a_new_member: DelegationAwaitsProposed, DELEGATION;
    a_follower_would_commit_what_it_then_loses: FollowersAwaitTheirOwnSync, DELEGATION_AND_CRASH;
    a_follower_would_commit_what_its_fellow_lacks: FollowersAwaitTheirFellow, DELEGATION;
    a_follower_would_commit_what_its_fellow_then_loses: FellowsTellOnlyWhatIsSynced, Replicas { rollbacks: 0, absentees: 2, ..DELEGATION_AND_CRASH };
    an_old_word_would_speak_for_a_restored_disk: WordsAreOfARun, DELEGATION;
    a_member_would_join_without_an_early_commit: JoiningNeedsWhatIsDelegated, DELEGATION;
    a_leader_would_make_way_for_a_disk_without_an_early_commit: WinnersHoldWhatIsDelegated, DELEGATION;
}

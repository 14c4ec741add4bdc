//! The rules by which a write is acknowledged in one round are enough. All but three are shown to be needed: see `journal/one-round.md`.

mod table;

use shoal_model::replicas::{Replicas, Rule};
use table::{holds, needs};

const FAILOVER: Replicas = Replicas {
    live: 3,
    third_begins_out: false,
    writes: 1,
    elections: 1,
    set_changes: 1,
    crashes: 0,
    process_crashes: 0,
    absentees: 0,
    rollbacks: 0,
    replacements: 0,
    damages: 0,
    pairs: true,
    reverts: 0,
    moves: 0,
    renewals: false,
    overrides: false,
    all_may_forget: false,
    without: None,
};
const CRASH: Replicas = Replicas { crashes: 1, ..FAILOVER };
const ROLLBACK: Replicas = Replicas { rollbacks: 1, ..FAILOVER };
const DAMAGE: Replicas = Replicas { damages: 1, ..FAILOVER };
const MOVE: Replicas = Replicas { moves: 1, ..FAILOVER };
const REVERT: Replicas = Replicas { reverts: 1, writes: 2, ..FAILOVER };
const TWO_FAILOVERS: Replicas = Replicas { elections: 2, ..FAILOVER };
const RENEWAL: Replicas = Replicas { renewals: true, set_changes: 0, ..TWO_FAILOVERS };
const OVERRIDE: Replicas = Replicas { overrides: true, set_changes: 0, ..TWO_FAILOVERS };
const REVERT_AND_CRASH: Replicas = Replicas { crashes: 2, set_changes: 0, writes: 1, ..REVERT };
const ALL_FORGET: Replicas =
    Replicas { all_may_forget: true, rollbacks: 2, third_begins_out: true, set_changes: 0, ..FAILOVER };

holds! {
    a_lone_replica_serves_two_writes: Replicas { writes: 2, ..FAILOVER };
    it_does_after_a_crash: CRASH;
    it_does_after_a_rollback: ROLLBACK;
    it_does_after_damage: DAMAGE;
    it_does_after_a_move: MOVE;
    it_does_after_two_failovers: TWO_FAILOVERS;
    it_does_after_a_renewal: RENEWAL;
    it_does_after_an_override: OVERRIDE;
    a_reverted_leader_has_no_committed_record_cut: REVERT;
    nor_one_of_a_holder_that_has_restarted: REVERT_AND_CRASH;
    a_restarted_follower_that_is_made_way_for_holds_all: Replicas { live: 2, crashes: 1, writes: 2, set_changes: 0, ..TWO_FAILOVERS };
    old_members_do_not_outvote_a_copy_that_is_out_of_sync: ALL_FORGET;
    #[ignore = "takes up to a few minutes"]
    nor_one_that_has_just_been_dropped: Replicas { third_begins_out: false, set_changes: 1, ..ALL_FORGET };
    #[ignore = "takes up to a few minutes"]
    a_lone_replica_serves_after_two_failovers_and_a_rollback: Replicas { rollbacks: 1, set_changes: 0, ..TWO_FAILOVERS };
    #[ignore = "takes up to a few minutes"]
    it_does_after_two_failovers_and_a_crash: Replicas { crashes: 1, set_changes: 0, ..TWO_FAILOVERS };
    #[ignore = "takes up to a few minutes"]
    it_does_beside_a_broker_that_is_gone: Replicas { absentees: 1, set_changes: 0, ..CRASH };
    #[ignore = "takes up to a few minutes"]
    it_does_after_three_failovers: Replicas { elections: 3, set_changes: 0, ..FAILOVER };
}

needs! {
    a_record_on_one_disk_would_be_served: NoticeAwaitsTheSync, CRASH;
    a_lone_replica_would_hide_the_last_write: AcksAwaitTheNotice, FAILOVER;
    a_leader_in_between_would_cut_the_second_copy: CutsSpareThePairs, TWO_FAILOVERS;
    a_reverted_leader_would_have_the_last_write_cut: PairsMayBeCommitted, REVERT;
    a_restored_disk_would_pass_for_the_second_copy: PairsAreWithARun, ROLLBACK;
    a_copy_that_was_cut_would_pass_for_the_second: VoidPairsAreNotPinned, RENEWAL;
    a_member_would_lack_what_is_served: PinDropsTheRest, FAILOVER;
    an_uncommitted_tail_that_was_cut_would_pass_for_the_second_copy: RenewalVoidsPairs, RENEWAL;
    a_removed_log_would_pass_for_the_second_copy: RemovalVoidsPairs, MOVE;
    a_pair_that_nobody_has_spared_would_be_pinned: MakingWayVoidsPairs, RENEWAL;
    a_damaged_log_would_pass_for_the_second_copy: DamageVoidsPairs, DAMAGE;
    old_members_would_outvote_a_copy_that_is_out_of_sync: OutsidersMayWin, ALL_FORGET;
    a_leader_in_between_would_outrank_the_pair: PinVoidsOutsiders, TWO_FAILOVERS;
    so_would_its_old_disk_once_it_is_back_in_sync: PinSuspectsAfterAGap, TWO_FAILOVERS;
    a_reverted_leader_would_have_a_restarted_holder_cut_it: SoMayTheTailsOfTheRestarted, REVERT_AND_CRASH;
}

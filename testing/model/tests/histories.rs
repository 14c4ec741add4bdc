//! The rules by which logs are compared are enough, and none can go.

mod table;

use shoal_model::histories::{Fault, Histories, Rule};
use table::{holds, needs};

const REVERT: Histories = Histories {
    writes: 2,
    elections: 1,
    set_changes: 2,
    restarts: 0,
    deletions: 0,
    fault: Fault::Revert,
    holders_may_be_away: false,
    without: None,
};
const REVERT_AND_RESTART: Histories = Histories { set_changes: 0, restarts: 1, ..REVERT };
const REVERT_UNHEARD: Histories = Histories { holders_may_be_away: true, ..REVERT };
const RESTORE: Histories = Histories { set_changes: 1, deletions: 1, fault: Fault::Restore, ..REVERT };

holds! {
    writes_survive_a_revert: REVERT;
    writes_survive_a_revert_and_a_blackout: REVERT_AND_RESTART;
    copies_agree_after_a_revert_that_no_holder_has_seen: REVERT_UNHEARD;
    a_lost_history_is_told_from_the_new_one: RESTORE;
    #[ignore = "takes up to a few minutes"]
    writes_survive_a_revert_a_blackout_and_two_elections: Histories { elections: 2, restarts: 1, ..REVERT };
    #[ignore = "takes up to a few minutes"]
    three_writes_survive_a_revert_and_two_elections: Histories { writes: 3, elections: 2, ..REVERT };
    #[ignore = "takes up to a few minutes"]
    copies_agree_after_four_writes: Histories { writes: 4, ..REVERT_UNHEARD };
    #[ignore = "takes up to a few minutes"]
    histories_with_a_blackout_and_two_elections_are_told_apart: Histories { elections: 2, restarts: 1, ..RESTORE };
}

needs! {
    a_lost_history_would_pass_for_the_new_one: WritersAreCompared, Histories { elections: 2, ..RESTORE };
    deleted_records_would_pass_for_a_loss: HistoryIsKept, RESTORE;
    a_reverted_leaders_record_would_stay: TailsAreCompared, REVERT;
    it_would_stand_beside_an_acknowledged_one: LeadersTailIsCompared, REVERT;
    a_holder_would_return_with_other_records: OutsidersLastBatchIsCompared, REVERT_UNHEARD;
    a_failover_would_leave_one_copy: CutIsWhereLogsDiffer, REVERT;
    a_reverted_leader_would_cut_what_it_has_served: LeaderYieldsToItsOwnStamp, REVERT;
    a_reverted_follower_would_lead: LeaderYieldsToTheTrusted, REVERT;
    a_reverted_follower_would_lead_a_restarted_holder: LeaderYieldsToSuspects, REVERT_AND_RESTART;
    a_log_that_has_yielded_would_win_again: YieldingClearsTheStamp, REVERT_AND_RESTART;
    a_revert_that_no_holder_has_seen_loses_writes: SomeHolderIsHeard, REVERT;
}

//! A transaction is read whole or not at all, though it syncs only its records and its decision.

mod table;

use shoal_model::transactions::{Rule, Transactions};
use table::{holds, needs};

const NEW: Transactions = Transactions {
    raises_epoch: true,
    transactions: 2,
    partitions: 2,
    coordinator_failures: 1,
    leader_failures: 0,
    timeouts: 0,
    without: None,
};
const OLD: Transactions = Transactions { raises_epoch: false, ..NEW };

const fn on_one_partition(flow: Transactions) -> Transactions {
    Transactions { transactions: 3, partitions: 1, leader_failures: 1, timeouts: 1, ..flow }
}

const fn with_every_fault(flow: Transactions) -> Transactions {
    Transactions { coordinator_failures: 2, leader_failures: 1, timeouts: 1, ..flow }
}

holds! {
    the_new_flow_survives_its_coordinator: NEW;
    the_old_flow_survives_its_coordinator: OLD;
    three_transactions_of_the_new_flow_stay_apart: on_one_partition(NEW);
    three_transactions_of_the_old_flow_stay_apart: on_one_partition(OLD);
    #[ignore = "takes minutes"]
    the_new_flow_survives_every_fault: with_every_fault(NEW);
    #[ignore = "takes minutes"]
    the_old_flow_survives_every_fault: with_every_fault(OLD);
}

needs! {
    a_write_would_land_after_its_marker: FirstAppendAsks, NEW;
    a_new_coordinator_would_miss_a_partition: NewPartitionIsSynced, NEW;
    a_decision_would_be_taken_back: DecisionIsSynced, NEW;
    a_transaction_that_began_unsynced_would_end_in_part: SuccessorEndsTheUsual, NEW;
    a_leader_would_abort_what_may_yet_commit: OverdueMayBegin, NEW;
    a_repeated_marker_would_end_the_next_transaction: MarkerCountsOnce, NEW;
    a_late_permit_would_reopen_a_transaction: MarkerVoidsPermit, NEW;
    the_next_transaction_would_overtake_a_commit: PermitBringsMarkers, NEW;
    a_marker_would_be_lost_with_its_leader: MarkedAwaitsCommit, on_one_partition(NEW);
    a_write_of_the_old_flow_would_join_the_last_transaction: AddAwaitsMarker, OLD;
    a_deposed_coordinator_would_miss_a_marker_under_way: AddIsConfirmed, OLD;
    a_late_end_of_the_old_flow_would_end_the_next_transaction: LeftConnectionIsRefused, OLD;
}

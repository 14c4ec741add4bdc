//! The rules of the read barrier are enough, for leaders and for followers, and none can go.

mod table;

use shoal_model::read_barrier::{Event, ReadBarrier, Rule};
use table::{holds, needs};

const DELETION: ReadBarrier = ReadBarrier { event: Event::Deletion, entries: 3, without: None };
const WRITE: ReadBarrier = ReadBarrier { event: Event::Write, entries: 2, without: None };
const REVERTED: ReadBarrier = ReadBarrier { event: Event::RevertedWrite, ..WRITE };

holds! {
    a_leader_that_was_put_back_denies_nothing: REVERTED;
    no_deleted_record_is_served: DELETION;
    what_is_served_stays_and_what_was_acknowledged_is_not_denied: WRITE;
    #[ignore = "takes up to a few minutes"]
    nor_is_one_among_four_decisions: ReadBarrier { entries: 4, ..DELETION };
    #[ignore = "takes up to a few minutes"]
    it_stays_among_three_decisions: ReadBarrier { entries: 3, ..WRITE };
}

needs! {
    one_peer_is_not_enough: AllMustAnswer, DELETION;
    a_followers_leader_is_not_enough: FollowersAskEachOther, DELETION;
    epochs_are_not_enough_for_a_follower: FollowersAwaitEveryChange, DELETION;
    a_proposed_replica_may_lead_already: ProposedMustAnswer, DELETION;
    followers_must_know_that: FollowersHearOfProposals, DELETION;
    a_follower_can_come_to_lead_in_an_epoch_that_is_over: LaterEpochsAreKept, DELETION;
    a_read_index_can_overtake_the_metadata: ImageMustReachTheReadIndex, DELETION;
    a_replica_that_is_out_of_sync_misses_deletions: OnlyInSyncReplicasServe, DELETION;
    it_misses_writes_too: OnlyInSyncReplicasServe, WRITE;
    a_record_that_is_only_held_can_vanish: OnlyCommittedRecordsAreServed, WRITE;
    a_followers_high_watermark_is_no_end: UncommittedRecordsHideTheEnd, WRITE;
    the_controller_knows_of_no_revert: ReadIndexNeedsAPeer, REVERTED;
    nor_does_a_follower_by_its_metadata: LogsAreCompared, REVERTED;
}

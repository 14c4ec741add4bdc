//! Records move to an object store, and are deleted there.

mod table;

use shoal_model::tiers::{Rule, Tiers};
use table::{holds, needs};

const ELECTIONS: Tiers = Tiers {
    offsets: 2,
    epochs: 2,
    uploads: 2,
    losses: 0,
    rollbacks: 0,
    was_local: true,
    store_forgets: false,
    without: None,
};
const LOSSES: Tiers = Tiers { epochs: 3, losses: 2, was_local: false, ..ELECTIONS };
const ROLLBACK: Tiers = Tiers { epochs: 3, losses: 1, rollbacks: 1, was_local: false, ..ELECTIONS };
const FORGETFUL_STORE: Tiers = Tiers { epochs: 2, losses: 1, store_forgets: true, ..ELECTIONS };
const FORGETFUL_LOG_AND_STORE: Tiers = Tiers { uploads: 3, store_forgets: true, ..LOSSES };

holds! {
    a_deposed_leader_harms_nothing: Tiers { offsets: 3, ..ELECTIONS };
    uploaded_records_outlast_every_copy_twice: LOSSES;
    objects_that_the_metadata_has_forgotten_are_found_again: ROLLBACK;
    a_missing_object_is_never_replaced_by_another_history: FORGETFUL_STORE;
    nor_if_the_log_has_forgotten_its_own: FORGETFUL_LOG_AND_STORE;
    #[ignore = "takes a minute of one core"]
    losses_with_three_offsets: Tiers { offsets: 3, ..LOSSES };
    #[ignore = "takes minutes"]
    a_rollback_with_three_offsets: Tiers { offsets: 3, ..ROLLBACK };
    #[ignore = "takes a minute of one core"]
    a_missing_object_with_three_offsets: Tiers { offsets: 3, ..FORGETFUL_STORE };
}

needs! {
    a_garbled_object_would_be_the_only_copy: UploadIsChecked, ELECTIONS;
    a_loss_would_give_out_offsets_that_were_trimmed: TrimAwaitsTheCommit, LOSSES;
    a_deposed_leader_would_commit_lost_records: OnlyTheLeaderCommits, LOSSES;
    the_next_leader_would_lack_what_it_keeps: DeletionAwaitsTheCommit, ELECTIONS;
    uploaded_offsets_would_be_used_again: LeaderGoesOnFromTheEnd, LOSSES;
    a_lost_history_would_stand_in_for_a_missing_object: ObjectMustFitTheLog, FORGETFUL_STORE;
    a_log_without_its_history_would_serve_the_lost_one: ForgottenEpochIsNoFit, FORGETFUL_LOG_AND_STORE;
    a_log_without_its_history_would_serve_only_its_last_epoch: HistoryIsTraced, LOSSES;
    a_garbled_object_would_stop_readers_at_an_old_deletion: GarbledUploadIsPassedOver, ELECTIONS;
    a_garbled_upload_that_lands_late_would_hide_a_sound_one: CorruptObjectGivesWay, ELECTIONS;
    a_rollback_would_delete_the_only_copy: GapIsSearched, ROLLBACK;
    a_rollback_would_let_a_garbled_object_count: FoundObjectFreesNothing, ROLLBACK;
    an_old_deletion_would_look_like_a_missing_object: OldGapIsADeletion, ELECTIONS;
}

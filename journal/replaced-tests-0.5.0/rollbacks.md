# Tests that the work on rollbacks has changed

| Test | Change | Why |
|---|---|---|
| `a_dead_broker_holds_expiry_after_a_blackout_only_until_a_disk_runs_short` | Replaced by `a_dead_broker_holds_expiry_after_a_blackout_however_full_a_disk_is` | [That excuse is deleted](../waiting-for-a-later-isr.md). The new test demands the hold at both sizes, and its end by `shoal gone`. |
| The simulator's check of a new leader within 15 s | One more exception, `awaits_the_unheard` | P23 is narrower. The exception covers only brokers that have not been well for 15 s, and are not gone. |
| Three scripts of `forgotten_uploads.rs`, and `the_second_copy_of_a_partition_that_is_being_widened_does_not_lead_on_its_own_word` | An operator says that the dead broker is gone. No assertion has changed. | Their partition has a single copy, which now waits for any broker that is unheard since a blackout. |
| `a_log_forgets_no_reign_whose_records_are_in_the_object_store`, and the unit tests of election histories | They call the trimming, with the same assertions | [It is now a step of its own](../deletions-kept-twice.md). |
| The script of `lost_leaders.rs` that loses a broker's reports | It loses the request of version 12 | The old one is no longer sent. |

# Tests that the work on rollbacks has changed

| Test | Change | Why |
|---|---|---|
| `a_dead_broker_holds_expiry_after_a_blackout_only_until_a_disk_runs_short` | Replaced by `a_dead_broker_holds_expiry_after_a_blackout_however_full_a_disk_is` | [That excuse is deleted](../waiting-for-a-later-isr.md). The new test demands the hold at both sizes, and its end by `shoal gone`. |
| The simulator's check of a new leader within 15 s | One more exception, `awaits_the_unheard` | P23 is narrower. The exception covers only brokers that have not been well for 15 s, and are not gone. |
| Three scripts of `forgotten_uploads.rs`, and `the_second_copy_of_a_partition_that_is_being_widened_does_not_lead_on_its_own_word` | An operator says that the dead broker is gone. No assertion has changed. | Their partition has a single copy, which now waits for any broker that is unheard since a blackout. |
| `a_log_forgets_no_reign_whose_records_are_in_the_object_store`, and the unit tests of election histories | They call the trimming, with the same assertions | [It is now a step of its own](../deletions-kept-twice.md). |
| The script of `lost_leaders.rs` that loses a broker's reports | It loses the request of version 12 | The old one is no longer sent. |
| `a_reverted_machine_is_noticed_though_every_witness_has_restarted`, which was expected to fail | Replaced by `a_reverted_follower_gives_no_offset_out_again_and_a_holder_that_returns_keeps_its_records` | [A limit](../bugs/reverted-machine-stays-trusted.md). It plays both histories, and asserts the alarm and the file. |
| `a_rollback_of_every_copy_raises_an_alarm` and the case `every-disk-goes-back`, which were expected to fail | The script is replaced by `a_rollback_of_every_copy_raises_an_alarm_and_a_blackout_none`. The case demands just the snapshots' 100 records. | [A limit](../bugs/rollback-unseen.md). |
| `a_wipe_costs_nothing_although_one_bit_of_the_other_copy_has_flipped`, which was expected to fail | Deleted | [A limit](../bugs/unseen-damage-is-a-second-disk.md), whose two histories `a_wipe_costs_nothing_even_if_a_bit_of_the_other_copy_has_just_flipped` plays. |
| The quorum's tests that grow from one join address (`World::grow`), `Cluster.grow` from one broker, `found_by_names` with one seed, and `wiped-seed-has-a-shorter-list` | The first broker is restarted with a second address. Where the story needs the short list afterwards, it gets that back. No assertion has changed. | [It takes nobody in before](../join-list-names-another.md). |
| `a_disk_from_a_cluster_of_one_that_knows_of_nobody_waits_for_the_later_voters` | Its operator lengthens the list if the others are turned away. It must hold. | The same. With the old flags put back it is a limit, which `a_rebooted_cluster_of_one_serves_whether_or_not_it_has_since_grown` asserts. |
| The seeds with transactions | After a loss alarm, their operator aborts what has been in doubt for 5 s. No check has changed. | [Readers now wait for that choice](../inquests.md), where 0.4.0 aborted by itself. Seeds 282, 434 and 502 waited for good. |
| The two tests of an overtaken report of unreadable records | They raise the cluster version to 12 | The report's date is now a record of that version. |
| `a_missing_or_wrong_secret` | Its cluster has two brokers | A cluster of one takes no newcomer in. |
| The model of tiers | Its exception for a garbled upload holds only after a rollback, or beside a sound twin | [The rest is fixed](../bugs/other-false-alarms.md). |

After [inquest-decides-on-a-guess](../bugs/inquest-decides-on-a-guess.md), two tests of this round that demanded an abort demand that readers wait for an operator. None of 0.4.0's changed.

Seed 626 at 31e9cab8 demanded a leader within 15 s of a blackout, while one broker got no metadata and another's floating-address hook hung. Neither could register, so both were unheard, and two unheard brokers in one rack
of one could hold a later ISR. The election waited, as it must. `awaits_the_unheard` took the second for a broker that could have spoken. It was made to count one as silent if it is both unregistered and kept from serving.
That widened an excuse, and **has been undone**: [such a broker is now heard](../bugs/broker-that-cannot-register-stays-unheard.md).

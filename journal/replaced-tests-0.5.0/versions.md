# Tests that the work on versions has changed

All follow from [serving only from version 11](../oldest-cluster-version.md). "The last release" was 0.3.0, and is now 0.4.0.

| Test | Change | Why |
|---|---|---|
| `upgrade-is-undone` | Replaced by `new-broker-refuses-a-running-old-cluster` and `full-stop-is-undone-before-the-raise` | There is no rolling upgrade from 0.2.0. `upgrade-from-the-last-release-is-undone` has the old story. |
| `raise-waits-for-every-broker` | From 11 to 12, without the refused transactional producer | Transactions exist at every version that serves. |
| `stop-before-the-raise-is-not-believed` | From 11 to 12. `folder-is-moved-in-the-full-stop` is new. | The new case has the folder of 0.3.0, which has no seal. |
| `new-config-value-stops-the-controller`, `new-config-value-bars-the-way-back` | Beside 0.4.0, not 0.2.0 | No config is new since 11, so they can fail only once one is. |
| `raise-keeps-a-users-transaction-topic` | By a full stop | It now also demands unchanged folders, and a transaction afterwards. |
| `old-controller-expires-while-the-alarm-says-that-nothing-does` | No longer expected to fail. `brokers-of-version-10-return-to-a-take-over` is new. | The bug is fixed. |
| `upgrade-locks-groups-out` | Names 0.3.0 | That is what it meant. |
| `a_value_that_an_older_broker_cannot_read_waits_for_its_version`, `tiering_waits_for_its_cluster_version`, `two_minutes_are_promised_only_once_every_broker_has_the_lease`, `nothing_is_mirrored_before_cluster_version_10`, `a_beginning_is_written_down_until_the_leaders_can_be_asked_about_it` | Deleted | Each asserted what is served at version 9 or 10. |
| `clients_are_told_the_cluster_version_and_no_api_answers_before_its_own` | Its second half is deleted | Every API exists at 11. |
| `the_first_use_of_a_group_creates_the_topic_and_transactions_are_refused`, `a_transactional_batch_needs_version_10_and_a_transactional_id`, `producer_ids_never_repeat_and_transactions_are_refused`, `every_client_is_told_at_once_that_the_cluster_version_is_too_low_and_is_served_once_it_is_raised` | Renamed, and without the refusal of transactions | The same. |
| `a_leader_that_never_reached_its_restarted_followers_makes_way_for_them` | At the newest version, not 10. The followers have not heard of the last commit. | From 11 the election trusts logs that are equal in every way. No assertion has changed. Tries with a longer log and with empty ones failed, and the first is kept as the test of [an open bug](../bugs/cut-off-leader-with-a-longer-log-is-elected-again.md). |
| `one_that_is_too_new_waits_and_says_for_what` | Replaced by four scripts of `upgrades.rs` | Such a broker now exits, or waits for the raise after a full stop. |
| The other scripts of `upgrades.rs`, and `decisions/versions.rs` | Every version is two higher | |
| The worlds of the tests of `api` and `controller` | They begin at version 11, not 9 | |
| The story `rolling` | It starts the brokers again that have exited. It reads the new run's log, where it took all behind the last word "stop". | New brokers exit beside old ones, and their message has that word. |
| The simulator's plans | Two fifths of the seeds begin at 11, where one fifth began at 9 and one at 10. Transactions and mirrors never wait for an upgrade. | |
| The simulator's check of a commit's retry | It has no excuse below version 11 | Stricter. |
| The simulator's check that every broker supports the version | A broker that is gone is excepted, and one that is too new | The raise after a full stop records the second, and does without the first. |

These follow from [keyed seals](../keyed-seals.md).

| Test | Change | Why |
|---|---|---|
| The store's tests | Their rig writes segments of version 12. Positions count the preamble and the longer seal, and a segment still takes twelve batches. | `seals.rs` has the older format. Two tests stay at their old version, since they count on it. |
| `every_flipped_byte_of_a_segment_is_found_by_reading`, `any_flipped_byte_costs_only_its_own_batch` | The first leaves the preamble out. The second demands that a flip there costs nothing. | No scan reads it. |
| `a_stretch_of_zeros_costs_only_the_batches_that_touch_it`, `a_bad_block_costs_only_the_batches_that_touch_it` | They hold only for keyed segments | **Narrower** for older ones: `wider_damage_there_costs_the_batches_up_to_the_next_point_of_the_index`. |
| `seal-can-be-forged`, `seal-of-a-known-file-can-be-forged` | 0.4.0 writes the segment, and this release reads it. Two cases are new. | Their forged seals could never fit a keyed segment. |
| `lost-file-shows-a-hidden-batch` | It also demands the records behind the damage, and word of the damage | Stricter. |
| `unreadable-coordinator-is-not-told` | It makes a keyed seal | |
| `flip` in the scripts of `damage.rs` | It adds 38 to the position | So it hits the same byte of the first batch. |

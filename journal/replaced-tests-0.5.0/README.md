# The check of the tests that changed since 0.4.0

Someone who wrote none of the changes read the diff of the cases, the Rust tests, the simulator, the audit, the storms and the planted bugs, from `0a88f6ce` to `6921a5d0` and, for the mirror, to `36e1923b`.
The other files of this folder are the authors' own lists. The verdicts go by the diff:

- **As strict,** or stricter.
- **Ordered:** weaker, because the design of this release drops that behaviour, and the changelog or the manual says so.
- **Restored:** weaker with no such order. The old demand was put back, and run.

Only the restored demands and the twins below were run, each once unless it says otherwise. All else was read. No planted bug was applied, so the restored cases that hold have not been seen to fail. Every case that CI ran at 0.4.0 and that still exists has kept that mark.

## Restored

| Test | What it had lost | The old demand is now in | Outcome |
|---|---|---|---|
| `a_report_of_unreadable_records_that_was_overtaken_raises_no_alarm` | It was made to raise the cluster version first. | `an_overtaken_report_of_unreadable_records_raises_no_alarm_before_cluster_version_12` | **Failed:** [a false alarm that 0.4.0 did not raise](../bugs/overtaken-report-raises-an-alarm-before-the-raise.md) |
| `orphan-loses-its-doubt-of-a-gap` | It was made to wait until the mirror had read the topic that is then deleted. | `unread-orphan-tears-a-transaction` | **Failed.** With its old wait the case held on 0.4.0, and here a forced promotion ended with 0 and two torn transactions. If the topic is never read at all, 0.4.0 fails too. [Fixed since](../bugs/unread-orphan-tears-a-transaction.md). |
| `drill-of-older-backups-passes-for-the-owner`, `recovery-from-before-the-upgrade-is-told-no-deed`, `drill-before-the-raise-deletes-production-objects` | Their backups were of 0.3.0, and became those of 0.4.0. No case adopted any below version 11. | `drill-of-backups-of-version-10-passes-for-the-owner`, `drill-deletes-objects-of-a-running-version-10` | Hold |
| `standby-of-a-standby-hides-its-flaw`, `promote-forgets-a-flaw-once-compaction-ends`, `a_copy_that_has_missed_a_tombstone_is_found_out_and_not_promoted` | No flaw arises in them any more, so nothing tested that a chain or a planned promotion refuses one. Older standbys can still have it. | The four cases whose names begin with `flaw-of-` | Hold |
| `old-restore-drops-the-added-markers` | It gave this release's backup of a standby to an older restore, and now gives 0.4.0's. | `old-restore-drops-the-staged-marker` | Holds |
| `standby-aborts-a-committed-tombstone` | Its standby was one of 0.3.0. | `upgraded-standby-aborts-a-committed-tombstone` | Holds |
| `last-releases-tool-promotes-past-the-safe-commit` | The tool was 0.3.0's. No list has this change. | `tool-of-version-10-promotes-past-the-safe-commit` | Holds |
| The copy storm's trap at DeleteRecords | It springs at a stage, so no late deletion reaches a promoted copy. The planted `mirror-deletes-promoted-records` had been given a unit test as its catcher, which no list has. | `late-deletion-of-a-mirror-reaches-a-promoted-copy` | Holds |

## Ordered

| Tests | What is no longer demanded | Where users are told |
|---|---|---|
| `concurrent-kafkajs-stores-twice`, `lost-refusal-lets-kafkajs-store-twice`, `late-refusal-lets-kafkajs-store-twice`, and five tests of the deleted guard | That no record is stored twice. A loss still fails them. | Changelog, Clients |
| `abort-after-a-lost-request-ends-librdkafka` | That an abort succeeds after a commit. The old history asserts the refusal, and ends the same on Kafka. | Changelog, Clients |
| `concurrent-changes-of-a-list-are-refused`, and the retries in `late_changes.rs` and `late_requests.rs` | That a change which destroys passes at the first try, or over the same connection | Changelog, Clients |
| `store_owner.rs`, `forgotten_uploads.rs`, the cases of `tiering/` that now claim, `deed-from-before-the-raise-serves-only-the-owner`, the pulse's tests and planted bugs, and the operators of the seeds, the storm and the audit | That objects are deleted or set aside without a claim after a blackout, an adoption or a move, or at all below version 12 | Changelog, T3, P116 |
| `most-brokers-keep-the-old-store` | Nothing that held. Its old steps assert the loss. | T8 |
| The simulator's limit of 15 s for a leader, and four scripts that say `shoal gone` | An election while the unheard could hold a whole ISR. The check's exception is no wider than that rule. | P23 |
| `a_dead_broker_holds_expiry_after_a_blackout_only_until_a_disk_runs_short` | That a full disk ends the wait | Changelog |
| The seeds with transactions | That what is in doubt after a loss ends without an operator | X5 |
| The quorum's tests and the cases that grow from one broker, `a_missing_or_wrong_secret` | Growth with a join list that names nobody else | Changelog, Upgrading |
| `a_stretch_of_zeros_costs_only_the_batches_that_touch_it`, `a_bad_block_costs_only_the_batches_that_touch_it` | The same for segments without keyed seals | Changelog |
| The tests of what is served at versions 9 and 10, `upgrade-is-undone`, `raise-waits-for-every-broker`, the story `rolling`, the seeds' plans, and their check of brokers' versions | Service below version 11, and a rolling upgrade from there | X8, P106 |
| `new-config-value-stops-the-controller`, `new-config-value-bars-the-way-back`, `two-minutes-are-promised-for-an-old-broker`, the two cases of an old broker that expires records, and `a_broker_that_has_missed_the_raise_ends_no_search_for_a_transactions_coordinator` | The same. Beside 0.4.0 **they can no longer fail for their old reason,** so they prove no fix. `new-broker-refuses-a-running-old-cluster` does. | X8 |
| `safe-commit-of-a-group-that-went-back` | That a seek after the last cut counts | M6 |
| `remade-output-makes-a-commit-safe`, `safe-commit-of-a-reset-application`, `raise-leaves-compaction-unlimited` | That a promotion without a valid cut ends with 0. The group must still redo its work. | Changelog |
| The cases that wait for a first cut before their fault, `backup-amid-a-backlog-passes-for-whole`, `old-standby-backed-up-in-silence` | A promotion, a chain or a backup of a standby without a cut. Other cases demand the refusal. | Changelog |
| `output_lags` and its cases, those of moved groups and monitors, the two deleted `monitored-commit-…`, seven tests of `mirrored.rs`, `each_library_goes_on_in_a_mirror_of_its_topic` | That a group moves, fails over or commits without a cut | Changelog |
| `backups-of-the-last-release-are-restored`, `mirror-of-the-last-release-goes-on`, `standby-of-version-10-tears-a-transaction-in-silence`, `early-promotion-has-no-noted-end` | That new commands write to a cluster below version 12 | Changelog |
| The copy storm's check of lacking records, which was loosened after two failures | Records that the source deleted before any mirror read them. Only one deletion, that of the trap, falls under it. | docs/guides/coming-from-kafka.md |
| Restores and forced promotions with `--consumers-restarted`, retentions with a unit | The old command lines | Changelog |

## As strict

| Tests | Change |
|---|---|
| `api/tests`, the fuzzer and the simulator's world | New handles and one shared turn. A dismissed client was exempt before too. |
| The store's tests, `flip`, `unreadable-coordinator-is-not-told`, the cases of hidden batches | Positions count the preamble and the longer seal. Forged seals are still tried on segments of 0.4.0. |
| Scripts and cases that lose a leader's proposals or delay its put | The fault moved with the upload's two steps. |
| The seeds' check of a deleted object, after seed 1769 | It judges a deletion by the store in which it was made, and excuses none. |
| `a_leader_that_never_reached_its_restarted_followers_makes_way_for_them` | Another history, with the same assertions. The one that failed is an open bug. |
| The model of tiers, `a_garbled_upload_that_lands_late_would_hide_a_sound_one` | Stricter: it excuses less. |
| `a_change_that_destroys_is_refused_over_any_connection_that_is_older_than_the_decision`, `a_rolling_reboot_needs_no_claim`, the cases that compare KafkaJS's whole log | Stricter |
| `franz-go-deletes-two-topics`, `wiped-seed-has-a-shorter-list`, `one-broker-keeps-the-old-store` with `one-name-hides-two-mounts` | The same demand |
| The cases of gaps, holes, late markers and busy standbys; the storm's lost site; the seeds' mirrored topic | Stricter: no doubt excuses a tear, and the promotion must end with 0. |
| The four unit tests of held markers and ties | Their code is gone. The seeds of standbys check the same promise. |
| The refitted planted bugs | Each still plants its fault. `sweep-deletes-what-the-log-lacks` has another catcher, which no list has. |
| `lists-fail-in-a-clean-restart`, which is new | Its exemption was widened after a failure, but only to an exception with the stack of Java's own cache. A short list or a broker's error still fails it. That Kafka meets that exception too was not checked. |

## The entries that became fixed, a limit or a client's fault

Each entry was read, with its test if that is older than this release or shows a limit. They hold as written, but for these.

| Entry | Finding |
|---|---|
| [copy-of-a-forced-tier-guesses-outcomes](../bugs/copy-of-a-forced-tier-guesses-outcomes.md), fixed | **It was not fixed for a tier that 0.4.0 had forced,** as its text admitted and no list did. In `copy-of-a-tier-that-the-last-release-forced-guesses-outcomes` a committed record was lacking, and the copy and its promotion ended with 0. Both now refuse. |
| [other-false-alarms](../bugs/other-false-alarms.md), fixed | Its cost was a new wrong answer. See the first restored test. |
| [concurrent-kafkajs-stores-twice](../bugs/concurrent-kafkajs-stores-twice.md), client's fault | On Kafka it lost 13, 5 and 5 records in three runs, and held in a fourth. The two cases of a lost or late refusal left b, b there. |
| [kafkajs-skips-records](../bugs/kafkajs-skips-records.md), client's fault | Its twin was another case than its test. The test itself loses records on Kafka too: 3 of 33,240. |
| [timed-out-commit-of-librdkafka-undoes-a-later-one](../bugs/timed-out-commit-of-librdkafka-undoes-a-later-one.md), [given-up-change-undoes-a-later-one](../bugs/given-up-change-undoes-a-later-one.md), limits | The two histories hold at a proxy. The two `first-timed-out-…` cases lose packets instead, which a broker does notice on a connection that it watches. They show a connection that it does not watch, and nothing impossible. |
| [unseen-rewind-passes-for-progress](../bugs/unseen-rewind-passes-for-progress.md), limit | A limit for a seek that no mirror has read. In `seek-after-the-last-cut-is-lost` one has, and 0.4.0 kept that seek. That part is the design's price, as the entry says. |
| [garbled-upload-passes-for-a-rotten-object](../bugs/garbled-upload-passes-for-a-rotten-object.md), limit | Its test's rollback does not forget the tiering, so it is not the entry's second history, and a leader could tell it from the first. The entry says so. |
| [clone-with-its-memory-is-the-original](../bugs/clone-with-its-memory-is-the-original.md), limit | Its last paragraph is wider than what users are told: an exact clone of the volumes needs no memory if it starts on the same machines without a reboot. That was not run. |
| [history-lost-before-version-12](../bugs/history-lost-before-version-12.md), limit | Its test shows the false alarm, and not the given-up upload that is served. |

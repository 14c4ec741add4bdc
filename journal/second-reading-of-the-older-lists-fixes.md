# A second reading of replaced tests, and of four proofs

A fault test may be replaced only if it is wrong, and only by one as strict. This is an independent reading of the tests that have changed since `10f6491e4`. Nothing was built or run. A star marks a change that its author had not listed.

## Weaker

| Test | Was the old one wrong? | What is lost | What would make it as strict |
|---|---|---|---|
| `check_answers` (`testing/sim/src/check/answers.rs`) | Too lax: any partition of the leader excused a write. | It is stricter in that. But `makes_progress` no longer asks who leads. A deposed leader may now hold a write until its time-out, excused by its successor's commits. | Demand that the waiting broker leads the partition. A gateway that passes the write on would need an excuse of its own. |
| `other-clients-wait` | No. It found a regression. | It has left CI, and passes with a gap of up to 11 s. CI's new case allows 15 s for 10. The entry is open and honest, but the system was not fixed. | Fix [the bug](bugs/kafkajs-waits-for-its-idle-fetchers.md), and restore `@case(ci=True)`. Until then it counts as a failing test. |
| `client-of-a-whole-minority-stays` | It failed only by chance. | Twelve clients are stricter than one. But each now writes to the whole partition 100 times a second, for 3 *, and the slow writer is gone. The fix begins at a connection's fourth answer, so the rate may matter. The check that the new leader takes writes has gone too *. | Let some of the twelve keep the old rate, and restore `assert put(…)`. |
| `stored-again-in-a-new-epoch` *, `stored-once-without-a-delivery-time-out` * | No | Their shared helper swallows a fatal error of `flush()`, which only the gapless case may have. | Swallow it only with `enable.gapless.guarantee`. |
| `share-locks-run-out-unless-renewed` | Yes. The second history is sound. | A new wait of 60 s precedes the old one, so the limit is 120 s *. | Give both waits one deadline. |
| `stuck-thread-keeps-its-clients` | No failure of it is on record. | Its thread now stops only between turns. Its demand should hold wherever that stops. | Let it stop the thread anywhere. |
| `librdkafka_is_hung_up_on_if_it_stays_silent_…` | No, only incomplete. | Both orders of FindCoordinator and Metadata occur. The new one has replaced the old. | Run both. |
| `kafkajs_commits_with_a_new_connections_first_request_…` | Partly: KafkaJS does greet a seed. | A broker that sees it at another address does not know of that. The new test of a client without a handshake allows a repeat of each step. | Also run it without the greeting, if need be as an expected failure. |
| `deletes_again` (`crates/api/tests/api/late_changes.rs`) * | No | Its tests now run only on an upgraded cluster. | Run both versions. |

**Since this reading,** their authors have made these changes, except to `check_answers`, and to `other-clients-wait`, whose regression is open. KafkaJS without its greeting is tried only below version 13.
Nobody else has read them again, nor five later ones: the cases of a static leader's restart, of the eleventh epoch and of KafkaJS without a controller, the test of thinning producers, and the differential test's new epoch.

## As strict, or stricter

| Test | Verdict | Was the old one wrong? |
|---|---|---|
| `write_stalls.rs`: crawling disks, and the status | Stricter | No. Its run with 2.8 s stays. The status with 0.5.0's 5 s is an expected failure, and so an open regression. |
| A share group of 5,000 members | As strict | The limit has changed. |
| The unit tests of the catch-up window | As strict | Only the interface has changed. |
| Four tests of the moment of a transaction's abort | As strict | No. The behaviour was changed on purpose, and the margins stand. |
| `rebalance-stands-beside-a-survivor`, and its sibling | As strict | Yes. There could be nothing to read. |
| `a_member_holds_one_last_delivery_…` | As strict | Yes. It demanded the bug. |
| `last_delivery_follows_another_bad_job` *, moved | Nearly as strict | It also demands the later delivery. But `gets_nothing` takes an error for an empty answer, and should unwrap. |
| `stuck-leader-gives-no-error`, `hung-thread-is-not-live` | As strict | Yes. A stop amid a sync is another fault. |
| `loses_records` | As strict | Yes. An open transaction hid records. |
| `objects-wait-for-a-claim-after-a-blackout` | As strict | Yes, in both races. |
| The check of survivors at version 11 | Stricter | Too lax |
| `expect_copies_to_agree` | As strict | Yes. It compared disks when only memory was level. The limit is the same. |
| `check_change` | As strict | It demands an exact epoch under the new rule. |
| `two-cut-off-brokers-keep-librdkafka` | Stricter | It failed only by chance. |
| `two-of-three-return-in-vain` | Stricter | Yes: a sleep, and a control that failed. |
| `the_same_records_in_a_new_epoch_…`, and `java_is_told_of_a_gap_…` | As strict | Yes. They demanded the duplicate. The later refusal at any epoch * is stricter. |
| `stored-again-in-spite-of-the-gapless-guarantee` | As strict | It still demands one copy. |
| `a_gap_can_be_retried_until_it_has_lasted` | As strict | The behaviour has changed, and a new test pins the unknown producer. |
| The tests of gateways, and `quiet-kafkajs-stores-twice-at-one-leader` | As strict | The choice of a gateway has changed. |
| Offsets that KafkaJS gave up twice, at a new coordinator | As strict in safety | It was an expected failure. A refusal commits no wrong offset. |
| `a_watched_producer_cannot_go_on_at_another_leader` | As strict at version 13 | It was an expected failure. Nothing now records that it fails before the upgrade. |
| The codec's bound on memory | Stricter | Incomplete |
| Which replica goes first, and `maintenance_frees_one_pod_…` | As strict | Yes. Each demanded a bug, and the old input has a test with the new answer. |
| `helm-rollback-stops-brokers-that-were-not-drained` | Stricter | Its mock ran no hooks. |
| The labels of alerts, and the README's secret | As strict | The exception covers only rules on Kubernetes' own metrics. |
| The simulator's librdkafka greets * | As strict | It was unlike the real one, and has gained an assertion. Other habits still do not greet. |
| `transactional-producer-hangs-behind-proxies` *, renamed | As strict | Its name was wrong. The bug keeps a unit test. |
| Waits by the monotonic clock *, and lifted marks of expected failure * | As strict | The limits are the same. |

Nothing in `lab/audit` or `lab/storm` has changed. [backup-of-the-last-second-passes-for-a-move](bugs/backup-of-the-last-second-passes-for-a-move.md) is rightly no bug: two scripts play that history, and demand that nobody leads.

## The proofs

**[last-delivery-follows-another-bad-job](bugs/last-delivery-follows-another-bad-job.md) breaks for its own example.** A leader knows that a member's lock ran out and that the member has not answered for that record. It could deny that member a last delivery until it does, and the limit on deliveries would stand. Today a lapsed lock just leaves the holdings.
The argument holds for an unrelated crash. There only a kept copy helps, and dead letters are optional, and by default lack the key and the value.

**[cut-off-leader-with-a-longer-log-is-elected-again](bugs/cut-off-leader-with-a-longer-log-is-elected-again.md) holds only in part.** No follower may be elected while the leader alone has a record. But the entry says that a partition which was never written stalls too, and there no election can lose anything. Nor is the stall beyond mending: the entry's own relay through a third broker would end it.

**[clone-with-its-memory-is-the-original](bugs/clone-with-its-memory-is-the-original.md) holds, but does not cover its test.** It needs an original that stays silent for the whole erasure deadline, by default a week. The test's clone deletes within 5 s. To keep deleted objects until near the deadline, and then look for a foreign token, would mend every shorter silence, at the cost of that storage.

**[store-on-record-is-removed-all-the-same](bugs/store-on-record-is-removed-all-the-same.md) holds, but does not cover its test.** Nothing helps if the old store goes before any broker is given the new one. In the case, though, brokers run for 20 s with the new store while the old one is a readable folder, and could copy what is lacking. To show the limit, it should remove the old store before that restart.

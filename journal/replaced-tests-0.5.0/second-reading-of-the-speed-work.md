# A second reading of e40ec126..0391b940

By the diff only; none of these tests was run. Later commits are not covered.

## Looser, other timing or workload, an exemption, or a retry
| Test | Verdict |
|---|---|
| Seeds, `force_leaders_and_settle` (disaster.rs) | **Looser limit, made after seed 87 failed.** Without a controller at 6 s it now waits up to 90 s + 6 s, and `settle` then starts its own 90 s. The election is still bounded by 90 s, but election and repair had one budget and now have two. The operator's model was wrong, so a change is fair; to be as strict, share one deadline. fetch-sessions.md's "as before" overstates it. |
| `verdicts.rs`, `anything_less_certain_...` | **Looser lower limit**, 2900 to 2290 ms, for power loss and both one-way cuts. Issue 66 orders it for a dark machine; the one-way cuts follow from the design. Pause, hung disk and the upper limit are unchanged. Recorded. |
| `verdicts.rs`, `the_rack_shortcut_...` | Other window for a rack of one: 2290..2400 for 2900..4000. Ordered, narrower, recorded. |
| `write_stalls.rs`, `any_broker_says_failing_...` | **Other timing:** delay 1.6 to 2.9 s. It sets up the stall; the assertions are unchanged. Justified and recorded. Nothing here now checks status at 1.6 s. |
| `cast.rs` `committed_unbeknown`; `replicas.rs` `a_follower_that_has_only_...` | **Other workload:** the leader's disk hangs too. Needed to reach the same state. As strict; `saved_commit` >= `committed`, so that assertion is stricter. Recorded. |
| `output-after-a-transactions-offsets-is-lost` | **Other timing (commit 20 to 10 s), a tolerated failure, a retry, a restart.** It was an expected failure and is now in CI with the same final check; the control must confirm. Acceptable and recorded, except for the 10 s. Gap: `suppress` takes any KafkaException, and the retry's result is ignored. |
| `store/damage.rs`, `any_file_can_be_flipped_...` | **Exemption widened:** `bundle*` may cause damage, as `.log` may. Fair for a file that holds records. Not in replaced-tests. |
| Sim `check/erasure.rs` | **Exemption widened:** a deleted batch may stay in `bundle-*` if it lies in a damaged range. Slightly looser than for a segment: any partition may excuse it when its destination is unknown, as for the journal. Not in replaced-tests. |
| Sim `Rot::is_beyond_segments` | Bundles count as segments, so harm to one excuses no lost end. The strict choice. |
| Sim `audit.rs`, `settle_by` | **A retry:** it ends leftover maintenance, repeatedly, within the same limit. Only for the new mishap. As strict. No check there says that leave was safe. |
| Seeds' draws (`draw_setup`, mishap "maintenance", `review_pace`, I/O delays) | **Other workload for every seed:** the dice shift, so a seed number no longer replays its old story. They add faults; no limit changed. |
| Sim `world/clients.rs` | Order check as strict. The fairness wait now also needs `handled` to be empty, so it may watch slightly fewer waits; not in replaced-tests. |

## As strict or stricter
| Test | Verdict |
|---|---|
| `status/tests.rs`, `a_minimum_above_...` | Changed demand (the warning of issue 66): 4 equals 3, is Healthy, and warns. It no longer compares the rest with the default's output: marginally weaker. Not in replaced-tests. |
| `congestion.rs` (deleted) to `shortage.rs` | Both tests moved. The old assertions hold with a full thread; "distance" demands 0 ms for 1. The 14 reviews are for the new calm variant only. |
| `faults/failover.rs` | New wording of the evidence; same limit. |
| `store/erasure.rs`, `store/faults.rs` | Same by default; run again with bundles, with one more kind. Stricter. |
| `floods.rs` | `burst` is unchanged in effect; one new test. |
| Sim `check/replicas.rs`, `chaos/mirrored`, model `replicas` | Stricter. The model's old configurations have no delegations. |
| Sim `rot.rs`, `copies.rs`, `faults.rs` | Faults reach bundles too. |
| `api/standby.rs`, `data/tests.rs`, `slowest_waits.rs`, sim `clients/mirror.rs`, `machine.rs`, `mod.rs` | Visibility, imports, harness. |
| `everyday.txt` | Two new commands, one new field. |
| Five planted patches | Refitted; the same bugs. Not run. |
| Golden bytes | `storage::Checkpoint`, `transactions::State` and the checksums of `Checkpoint` and `quorum::State` were regenerated. Not looser as tests, but I did not check that 0.4.0 reads what is written below version 12. |

No case or integration test was deleted.

## What followed

The disasters' operator now shares one deadline between the election and the settling, and the mirror's case waits 20 s again.
A bundle holds batches of many logs, as a file of the journal does, so the two tests of damage and erasure treat it as one.
Neither of the first two changes has had a second reader, and nor has [that of `awaits_the_unheard`](rollbacks.md).

Two gaps in that table were closed later. The script of `write_stalls.rs` again begins with its delay of 1.6 s, and asserts what is now right there: writes succeed, and the status is not failing.
The mirror's case no longer takes any failure of its commit, but only one that the client may try again.

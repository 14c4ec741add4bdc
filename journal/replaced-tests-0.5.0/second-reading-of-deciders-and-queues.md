# A second reading of 4bc2a0b6..91843937

By the diff only; none of these tests was run, and no planted bug was applied. Wholly new tests and later commits are not covered.
No fault test has become looser for what it tested before.

| Test | Verdict |
|---|---|
| `sharing::a_full_disk_gets_room_...` | In `--test store` as strict: 2 s. **Its new run in `--test stores` has a looser limit, which was raised twice:** 4 s (687b27d2), then 5 s (aa8327e8), to halve the bytes in use. It must still stop being full at 2 s. The test asks for the build's deals, so a deal of one store would get 5 s there too. Recorded only in [stores-on-one-wal.md](../stores-on-one-wal.md). |
| The store's rig and twin; `damage.rs`, `faults.rs`, `starts.rs`, `erasure.rs`, `bundles.rs` | As strict with one store, with the same seeds. With several, each store may come back at another point of the history, so no order between stores is demanded. |
| Seeds' draws (`draw_setup`, `Plan`, `rebalances.rs`) | **Other workload:** deciders, share groups and mixed groups are drawn, so a seed number no longer replays its old story. At version 12 each pure protocol has a third of the groups, where it had half. No limit changed. Scripts keep one decider, at home. |
| Sim `clients/member` | As strict for pure groups. **A mixed group is exempt** from the check of a generation's leader, and its assignments are not tied to a generation. The check of one owner holds for it. |
| Sim `check/liveness.rs`, `awaits_the_unheard` | Stricter: the widened excuse is gone. |
| Sim `check/deletion.rs`, `room.rs`, `survivors.rs`, `second_lives.rs`, `look.rs`, `world/` | The same demands, put to the partition's decider, or to the first for what the folder shares. |
| Marks and `LEFT_TO_TESTS` | No mark of 4bc2a0b6 was removed or exempted. Three new ones of share groups are exempt, and `scripts/queues.rs` asserts each. **One new mark was deleted because no seed reached it** (f28feb1d), so the rule that a sync may not overtake one on its way to the front has no test. [deciders.md](../deciders.md) says so. |
| `write_stalls.rs` | Stricter: a step at 1.6 s is added. The old step has the same assertions, but now follows that one and not a calm link. |
| Scripts of stalls, voters and starvation; `heirs.rs`, `nudge.rs` | Only new tests. |
| `output-after-a-transactions-offsets-is-lost` | Stricter: only a retriable failure is tolerated. The second commit's result is still ignored. |
| `stateful-set`, now `helm-chart` | Stricter, but **nothing here rolls from plain text to TLS any more.** [Recorded](helm-chart.md). |
| The `waits` programs | Another clock, the same limits. [Recorded](stopwatch.md). |
| `configs-do-what-their-page-says`, the unit test of bad configs | They no longer demand that `errors.deadletterqueue.group.enable=true` be refused, since dead letters need it. Neither checks the refusal that remains below version 12. |
| `references.rs` | The two lists of promises became one, with the same 272 ids. It demands a verdict, no double and at least 272 rows, where it compared two lists: **marginally weaker,** since a new promise can hide a dropped one. |
| `api/tests`, the fuzzer, unit tests of `pace`, `payload` and `config_file` | New handles, the same assertions or more. The test of a change of protocol is only renamed. |
| `differential/records.rs`, `tiered.rs`, `tools.rs`, `rights.rs`, transcripts | Stricter. |
| Golden bytes, `layouts.txt` | Additions, but for `groups::Member`, which gained a field and was regenerated. That 0.4.0 reads it was not checked. |
| Ten planted patches | Refitted: the same bugs and catchers. |
| `cores.txt`, `lab/audit`, `lab/storm` | New rows only; the audit's and the storms' files are unchanged. |

## Changed since

Another reader went through the first three, and found them as strict. The last has had none.

- `an_override_prefers_a_copy_whose_committed_records_reach_beyond_a_stamped_one` asked any broker for its two reassignments, though it had killed one. So it failed in its set-up with 3 of 12 sets of dice. It now asks a live broker, and demands the same.
- `an_idle_leader_that_two_of_three_followers_cannot_reach_gives_way` was expected to fail, and must now pass.
- The seeds' `check_deleted_object` let an object go early only if a single sound one had its records. Now several may have them together, each compared record by record, with no gap. It **allows more than before,** and was changed since seed 795 failed it after [a fix](../bugs/garbled-leftover-is-never-erased.md) that does just that.
- `overtaken-mirror-must-be-made-again` failed once: the promotion was refused, since no cut had followed the made-up tombstones. That refusal is by design, and the case had counted on a cut while two commands ran. It now **waits for that cut** before it kills the mirror, and fails if none comes. It had held 10 times of 10 without the wait, so the race was read from the error, and not repeated.

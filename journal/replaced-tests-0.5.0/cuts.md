# Tests of the mirror's own code that cuts have changed

See [the mirror's side](../mirror-cuts.md). The cases are listed in [standbys.md](standbys.md).

| Test | Replaced by | Why |
|---|---|---|
| `a_promotion_at_any_moment_finds_each_transaction_whole_or_not_at_all`, `ends_of_different_moments_are_completed_to_whole_transactions` | Every seed's forced promotions (`testing/sim/src/standby`) | They tested the order of held markers, and ties. The seeds check commits, deletions and compaction too. |
| `whatever_the_clocks_say_a_transaction_is_torn_only_under_a_doubt` | Likewise, with the producer that numbers nothing | Stricter: no doubt excuses a tear. |
| `markers_that_nothing_tells_apart_are_all_copied` | Every seed's planned promotion, which must end and leave nothing behind | |
| The planted bug `commit-is-safe-after-a-second` | `cut-reads-commits-last` | No commit is kept apart as safe. |
| The cases' `committed_values` | It reads from the log's start, and no longer asks for the offset of a group that has none. | On a mirrored topic that question waits for a cut. |
| `kafkas-older-markers-are-tied-by-clocks` | The slow link is mended once the mirror is killed. Stricter: the promotion must end with 0. | The promotion now writes the staged records over that link. |
| `copy-of-a-standby-of-kafka-fails`, `old-mirror-deletes-the-promoted-standbys-records`, and the two cases of `locked_standby` | They wait for the first cut, and not only for the first records. | A standby without a cut is refused. |
| `orphan-loses-its-doubt-of-a-gap` | It waits for c's first records itself, before it deletes c. | It had waited for a commit marker in t, which 0.4.0 held back until c was read. A first copy holds nothing back. |
| The seeds' mirrored topic (`testing/sim/src/chaos/mirrored`) | From cluster version 12 its requests name terms. Stricter: stale terms, serials, cuts and commits must be refused. | The brokers refuse a request without a term there. |

`output-after-a-transactions-offsets-is-lost` took for granted that the commit is confirmed while its output lags, which was the bug. It now lets that commit go unanswered, tries it again after the promotion, and restarts the producer. Its verdict is the same, and its control must still be confirmed.

`a_standby_has_no_offset_without_its_output` failed once at 31e9cab8: the forced promotion refused, since no cut was done. That refusal was right. The test's wait for the first cut asked whether a sum of commits
exists, and an empty sum does, so it ended 8 ms after the copies were made, and the quota then kept the first cut from ending. It now waits for the group to be listed, and for `mirror status` to name the cut. No assertion has changed.

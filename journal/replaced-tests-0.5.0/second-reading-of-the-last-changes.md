# A second reading of the last changes before 0.5.0

By someone who wrote none of them, from the diff of the cases, the simulator and the crates' tests between aaeb6b86 and 2e79289b.

## `busy-log-starves-scrub` (c3ecc35f)

**Its set-up was wrong, and it is now a little stricter.** It held when run once, in 95 s.

- Nothing promises a checkpoint within 35 s. The new wait ends on what the case needs: a segment that holds its batch.
- All 24 logs must be damaged and found, where 19 were enough. Before, an empty segment could have been "damaged".
- The wait gives the scrub no head start. It lasts 110 s at most, and no scrub is due before 300 s, or the jump of the clock.
- The load, the 110 s and the verdict are the same. It was not run on a broker that has the old bug.

## `share-group-through-faults` (88fa8193)

**The narrowing is right, and only stricter.** It held when run once.

- Every worker acknowledges explicitly, and releases the first delivery of "retry". So the killed member cannot have accepted it, and a correct broker must deliver it again. Whoever gets it with a count of 1 again releases it again, far from the limit of 25.
- The comparison can be true: librdkafka's delivery report does carry the value, as bytes.
- One correct history fails it. A thread of the killed process shows a prefetched first delivery whose lock has run out, just after another thread has shown the second. The kill falls after that one's acknowledgement, and before either prints a verdict. That takes a stall of 4 s which ends within one round trip of the kill, and the old check had a like window.
- It shows that a dead member's records are not lost. It does **not** show that its locks end by themselves, as [the first reading](second-reading-of-share-checks-and-a-mirrors-wait.md) says: the blackout later in the case ends every lock.

## The rest

| Test | Change | Verdict |
|---|---|---|
| `start-on-a-full-disk-crawls` | It is no longer expected to fail. | Stricter |
| `the_reference_lists_every_metric` | The rows are not sorted. | As strict; it now holds the order too |
| The snapshots `everyday` and `daily-work` | A longer sentence of `group seek`, and the version | As strict |
| `what_the_last_release_stores_and_sends_only_grows_at_its_end` | Eight renames count as the same bytes, and the share groups' types are added. | As strict: each renamed type is still compared field by field |
| The noting disk of `volume.rs` | It asserts that the WAL takes no room twice. | Stricter |
| `every_promise_has_one_row_and_a_verdict` | At least 278 promises, not 272 | Stricter |

Word by word, all else is new tests, names and paths. The refitted planted bugs were not read.

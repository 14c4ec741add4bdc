# verify-misses-a-forgotten-producer

**Status:** open, no time. **Kind:** B.

**What is left:** `mirror verify` compares only the offsets that both sides have, and can call unequal sides equal.

**Met:** in one fault.

**Test:** `verify-misses-a-forgotten-producer`, `verify-overlooks-records-that-only-the-copy-has`.

**Found by:** an independent check of 0.3.0.

- `verify-misses-a-forgotten-producer`: M9. A producer writes to the source after the promotion. The promoted topic is busy, and its retention is at work. In the control it keeps all. On 0.3.0 it says: "five records have just been written to the source, and verify says: Compared 0 records and 0 commits in 1 partition of 1 topic. Both sides are equal."
- `verify-overlooks-records-that-only-the-copy-has`: M9. The mirror has died, and records are then deleted at the source. In the control it runs. On 0.3.0 it says: "the source has 10 records and the copy 100, and verify says: Compared 10 records and 0 commits in 1 partition of 1 topic. Both sides are equal."

**Cause.** `compare` in `verify/partition.rs` reads only the offsets that both sides have. **Fix.** Keep each partition's end at the promotion, and compare the source's with it. Report a lower start.

No fix has been tried.

# verify-misses-a-forgotten-producer

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.3.0.

**How it showed.**

- `verify-misses-a-forgotten-producer`: M9. A producer writes to the source after the promotion. The promoted topic is busy, and its retention is at work. In the control it keeps all. On 0.3.0 it says: "five records have just been written to the source, and verify says: Compared 0 records and 0 commits in 1 partition of 1 topic. Both sides are equal."
- `verify-overlooks-records-that-only-the-copy-has`: M9. The mirror has died, and records are then deleted at the source. In the control it runs. On 0.3.0 it says: "the source has 10 records and the copy 100, and verify says: Compared 10 records and 0 commits in 1 partition of 1 topic. Both sides are equal."

**The cause.** Only the offsets that both sides have were compared.

**The fix.** The target notes where each partition ended at its promotion, and `verify` reports a source that ends later. Before cluster version 11 it asks the log, which knows until retention has passed that offset. It reports a copy that starts earlier too, and gives a running mirror ten seconds for its pending steps.

**The tests.** The cases.

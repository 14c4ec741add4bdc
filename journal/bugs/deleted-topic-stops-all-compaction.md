# deleted-topic-stops-all-compaction

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of 0.5.0.

**How it showed.** While a deleted topic's waste was cleared among 16,000 partitions, a deleted value was served for 25 to 105 s. After a crash, acknowledged records could not be read for 47 to 91 s.

**The cause.** `next_slice` always took the wasteful segments first.

**The fix.** Copies, erasure and compaction take turns. A log whose readers wait for a pass goes before all, and need not wait until the queue is empty in order to join it.

**The tests.** The cases `deleted-topic-stops-all-compaction` and `crash-after-a-deletion-hides-a-compacted-topic`.

**The cost.** A deleted topic's room comes back more slowly while compaction has work.

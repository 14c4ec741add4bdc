# deleted-topic-stops-all-compaction

**Status:** open, no time. **Kind:** C.

**Feature:** disks. **Title:** Deleting a large topic stops all compaction.

**What is left:** While a deleted topic's waste is cleared among thousands of partitions, nothing is compacted. After a crash, a compacted partition cannot be read for that long.

**Met:** in one fault.

**Test:** `deleted-topic-stops-all-compaction`, `crash-after-a-deletion-hides-a-compacted-topic`.

**Found by:** an independent check of 0.5.0.

**How it showed.** A deleted value was served for 25 to 105 s, and acknowledged records could not be read for 47 to 91 s. It breaks N63, P2, P112.

**The cause,** by reading. `next_slice` always takes the wasteful segments first.

**A fix to try.** One queue for all passes, with owed ones first.

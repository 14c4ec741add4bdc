# mirror-joins-two-histories-of-a-compacted-topic

**Status:** open, no time. **Kind:** B.

**What is left:** If a compacted source loses records, its mirror goes on, and the copy has both histories.

**Met:** in rare faults.

**Test:** `mirror-joins-two-histories-of-a-compacted-topic`.

**Found by:** an independent check of 0.3.0.

- `mirror-joins-two-histories-of-a-compacted-topic`: N83, M1. The source loses its only disk, and goes on from offset 0. Compaction empties the offset at which the copy ends. In the control each new record has its own key. On 0.3.0 it says: "the mirror ends with 0; its copy has 10 lost records, and then 2 of the new history"

**Cause, and a fix to try:** `take` in `mirror/src/flow/lane.rs`. Compare epochs.

No fix has been tried.

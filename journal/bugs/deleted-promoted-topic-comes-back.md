# deleted-promoted-topic-comes-back

**Status:** open, no time. **Kind:** B.

**Feature:** mirroring. **Title:** A deleted topic comes back after its promotion.

**What is left:** A promoted topic that is deleted comes back with its old records, if the mirror still runs for other topics.

**Met:** in one fault.

**Test:** `deleted-promoted-topic-comes-back`.

**Found by:** an independent check of 0.5.0.

**How it showed.** It was back within seconds, and could not be created anew. It breaks Q38, P53.

**The cause,** by reading. `Planner::plan` copies whatever lacks a copy, and the memory of the promotion goes with the topic.

**A fix to try.** Keep promoted source ids in the metadata.

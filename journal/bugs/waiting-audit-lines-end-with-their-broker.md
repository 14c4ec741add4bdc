# waiting-audit-lines-end-with-their-broker

**Status:** open, no time. **Kind:** D.

**What is left:** A broker that ends while its log cannot be written loses the audit lines that waited. If the log only stalls, those are of denials, outcomes, and deleted groups and offsets.

**Met:** in rare faults.

**Test:** `waiting-audit-lines-end-with-their-broker` and `stalled-audit-lines-end-with-their-broker`.

**Found by:** reading, with the fix of [audit-lines-are-lost](audit-lines-are-lost.md).

**How it showed.** A topic was deleted while the log's disk was full, and the broker was stopped cleanly. A group was deleted while the log's reader stood still, and the broker was killed. Neither left a line. Both did if the log recovered first.

**Cause.** Changes go on while writes to the log fail, so that a full disk can be freed. Deletions of groups and offsets do not wait for their lines at all.

**A fix to try:** Put who asked into the metadata's record, and into the group's.

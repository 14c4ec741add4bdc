# waiting-audit-lines-end-with-their-broker

**Status:** open, not reproduced. **Kind:** D.

**What is left:** A broker that ends while its log cannot be written loses the audit lines that waited. If the log only stalls, those are of denials, outcomes, and deleted groups and offsets.

**Met:** in rare faults.

**Found by:** reading, with the fix of [audit-lines-are-lost](audit-lines-are-lost.md).

**Cause.** Changes go on while writes to the log fail, so that a full disk can be freed. Deletions of groups and offsets do not wait for their lines at all.

**A fix to try:** Put who asked into the metadata's record, and into the group's.

# waiting-audit-lines-end-with-their-broker

**Status:** partly fixed. **Kind:** D.

**Feature:** security. **Title:** Audit lines that cannot be written end with their broker.

**What is left:** A broker that ends while its log cannot be written loses the audit lines that waited. If the log only stalls, those are of denials, of outcomes, and of requests that were not carried out.

**Met:** in rare faults.

**Test:** `waiting-audit-lines-end-with-their-broker`.

**Found by:** reading, with the fix of [audit-lines-are-lost](audit-lines-are-lost.md).

**How it showed.** A topic was deleted while the log's disk was full, and the broker was stopped cleanly. A group was deleted while the log's reader stood still, and the broker was killed. Neither left a line. Both did if the log recovered first.

**Cause.** Changes go on while writes to the log fail, so that a full disk can be freed. Deletions of groups and offsets did not wait for their lines at all.

**The fix.** Those deletions now wait as other changes do, and get REQUEST_TIMED_OUT after 5 s (`api/src/groups/unlogged.rs`).

**Why the rest stays.** To refuse changes while the log fails would keep a full disk full. The lines would need a second home, in the data folder or in the metadata's records. That is a new format, and was not tried.

**The tests.** `a_deletion_of_groups_waits_for_its_line`, `a_deletion_of_offsets_waits_for_its_line`, and the case `stalled-audit-lines-end-with-their-broker`, which fails without the fix.
That case used to demand that the deletion succeed during the stall. It now repeats one that was refused, once the log is read again.

**The cost.** With logins, such a deletion takes about a millisecond longer, and is refused while nobody reads the log.

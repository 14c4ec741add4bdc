# promotion-expires-the-input-that-was-held

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the fixes.

**How it showed.** The standby held 100 expired orders, since it lacked their invoices. 15 s after the forced promotion they were gone, and the group did none again.

**The cause.** The promotion turned retention on, and the held records were overdue at once.

**The fix.** From cluster version 11 on, a forced promotion notes its date in each topic where a group has records left to read. Those records age from that date, and do not count towards `retention.bytes`. Compaction waits for `delete.retention.ms`, or for an hour if that is less. [A tiered topic's limit of size](promotion-trims-a-held-tiered-input.md) was a matter of its own.

**The tests.** The case, and `overdue_records_outlast_a_forced_promotion_but_not_for_good`.

**The cost.** Such a topic needs room for what was held and for one more retention.

# standby-deletes-input-whose-output-it-lacks

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the operator's tools, after the first fixes.

**How it showed.** An application deleted the orders that it had done. The standby deleted them too, though it lacked their invoices.

**The cause.** The copy's start rose at once.

**The fix.** A start of the source is followed only after a later look at the groups, and only up to the safe commit of any that is further on. A single copy deletes last.

**The tests.** The case.

**The cost.** A deletion reaches the standby a second or two later. Behind a partition that is not copied it waits for an hour, and no longer, since the standby's disks would fill.

[That hour](standby-deletes-input-after-an-hour.md) is left.

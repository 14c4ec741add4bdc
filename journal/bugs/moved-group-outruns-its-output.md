# moved-group-outruns-its-output

**Status:** fixed. **Kind:** A.

**Found by:** reading, while the [two commits](../two-commits.md) were built.

**How it showed.** A group moved while its 100 invoices were being copied, and committed at the standby. After a forced promotion there was no invoice, and it made none again.

**The cause.** The group's first own commit ended its safe one.

**The fix.** The safe commit of a group that was given its newest one now lasts until the mirror finds the newest safe. A forced promotion takes the group back, and first demands that it stop. One that was given the safe commit has nothing to go back for.

**The tests.** The case.

**The cost.** Such a group repeats what it has done at the standby.

The coordinator at first kept only in memory which commit it gave, and [lost that in a failover](moved-group-is-forgotten-in-a-failover.md).

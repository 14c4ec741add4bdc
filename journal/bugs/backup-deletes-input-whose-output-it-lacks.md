# backup-deletes-input-whose-output-it-lacks

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the fixes.

**How it showed.** After a backup's cut, an application made invoices of 100 orders and deleted those. The restored cluster had neither. Under load and with a slow store, 24 of 24 backups lacked both for some orders.

**The cause.** A backup followed the newest start of any fetch, also one from after its cut.

**The fix.** [One rule for all copies](../copies-and-deletions.md). A backup repeats the deletions that it saw before its cut. If a later one takes records that it has not copied, it takes another cut.

**The tests.** The case.

**The cost.** One more look at the partitions. If for 45 s every cut is overtaken so, the backup counts as not whole, and ends with 1.

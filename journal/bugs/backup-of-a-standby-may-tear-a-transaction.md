# backup-of-a-standby-may-tear-a-transaction

**Status:** fixed. **Kind:** B.

**Found by:** a reading of the code.

**How it showed.** A mirror was killed between the two markers of a transaction. The standby's backup ended with 0 and no warning, and its restore had the transaction in one topic of two. It took no fault either: beside four producers, the fourth backup had two transactions in part.

**The cause.** A backup cannot hold a mirror's markers back as it does a coordinator's commits.

**The fix.** The backup does what a forced promotion does. While it reads the ends, it watches the mirror's [ties](../whole-transactions.md#a-forced-promotion), whose notes now stay for a second after their last marker. If two looks lie further apart, it cuts again.
It moves the ends past the records of each transaction that has a marker before them, and lists the markers that are lacking. The restore adds those.

A backlog has no ties. Its doubt now has a note and a horizon of its own, so that it passes beside long transactions, and it fails a backup as a flaw does.

Since cluster version 12 there are no ties, and the backup [takes the standby's cut over](../backups-of-standbys.md).

**The tests.** The case, `backup-amid-a-backlog-passes-for-whole` and `backups-of-a-busy-standby-are-whole` failed before. 0.3.0 [refuses a backup that lacks markers](old-restore-drops-the-added-markers.md).

**What failed.** c37503a6 failed each backup of a standby that had any doubt about a transaction. Beside long transactions [none then succeeded](standby-beside-long-transactions-gets-no-backup.md).

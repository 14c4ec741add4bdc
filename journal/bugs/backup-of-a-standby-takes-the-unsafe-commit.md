# backup-of-a-standby-takes-the-unsafe-commit

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the fixes after 0.3.0.

**How it showed.** A backup was made of a standby whose copy of an output partition lagged. Its restore had the commit 100 and none of the 100 invoices, so those were never made.

**The cause.** A backup listed the groups, which gave each mirrored topic's newest commits and not its safe ones.

**The fix.** Before it reads the ends, it asks for the safe commits by a tagged field on OffsetFetch. It takes each copied commit of a mirrored topic back to that, but not before the log's start.

**The tests.** The case, and `copy-storm-with-a-lost-site`.

**The cost.** On a standby, one more listing of the groups. After the restore a group repeats as much as after a forced promotion.

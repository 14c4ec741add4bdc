# wrong-advice

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of 0.3.0. It read the journal and the code.

**How it showed.** After `shoal gone`, a partition whose in-sync replicas were all gone said that it waited for them.

**The cause.** Its words did not look at who was gone.

**The fix.** It says that all are gone, and that it waits for `shoal force-leader` unless one returns.

**The test.** `absentees::a_partition_whose_members_are_all_gone_names_the_override`.

Its other part was [a hole](carriage-returns-hide-a-files-settings.md), and is mended.

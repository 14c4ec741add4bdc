# emptied-log-stays-cramped

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of the fixes after 0.3.0.

**How it showed.** In `emptied-log-stays-cramped` DeleteRecords emptied a log that had no room to be compacted. 100 s later the status still said that compaction lacked room. No release had this.

**The cause.** Only a whole pass or a change of policy ended the report, and an empty log needs no pass.

**The fix.** The report also ends when the log needs no pass.

**The tests.** The case, and `a_log_that_is_emptied_waits_for_room_no_longer`.

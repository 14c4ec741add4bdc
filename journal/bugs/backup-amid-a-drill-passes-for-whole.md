# backup-amid-a-drill-passes-for-whole

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the work on 0.6.0.

**How it showed.** It takes no fault. One of two topics is promoted by force, as in the guide's drill, and gets a test record. At the source a group works off 100 more records, and writes its output to that topic.
The standby's backup ends with 0 and no warning, holds "all that its standby's source had" by a later time, and deletes the older backup. Its restore has 10 of the 110 records of output, the test record, and the group at 110.
A standby of that standby goes on taking cuts. Its forced promotion ends with 0 and no warning, says that all is here, and leaves the same.
If the source is lost amid the drill, and its topic is then deleted, the next backup lacks that topic, claims all, and deletes the last one that had it. A forced promotion then says that all is here, and does not name it.
It broke M4, M5, M6, Q30 and Q40. 0.5.0 has it too.

**The cause.** `Mirrored::standing_verdict` (`mirror/src/cluster/mirrored.rs`) takes its time from the topics that are not promoted, and objects to a promoted one only if its move [was called off](standbys-backup-vouches-for-a-reopened-topic.md). A drill's topic passes for one whose home is here.
A forced promotion at the standby names such a topic, and does not count it. Neither a backup nor the next standby carries that on.

**The fix.** `standing_verdict` objects to a chosen topic that was promoted by force, and was no takeover, beside chosen ones of its source that are still mirrored. So such a backup is not whole, and the next standby takes no cut.
Once that topic is deleted, a backup that lacks it is not whole either, until the mirror [has had its turn](first-backup-after-a-drill-passes-for-whole.md).

**The tests.** `no_backup_or_further_standby_vouches_for_the_topic_of_a_drill`, the case of this name, `next-standby-vouches-for-the-topic-of-a-drill` and `backup-after-a-drill-prunes-the-last-copy-of-its-topic`.

**The cost.** Backups of the standby fail, and its own standby stands still, for the time of a drill. Whoever moves some topics for good by force must copy those apart from the others.
A forced promotion speaks only for the topics that exist, so it does not name one that an operator has deleted.

# backup-amid-a-drill-passes-for-whole

**Status:** open, no time. **Kind:** A.

**Feature:** mirroring. **Title:** A standby's backup, and its own standby, vouch for the topic of a drill.

**What is left:** While a topic is promoted for a drill, the standby's backups and its own standby claim all that the source had, but lack that topic's new records and hold the drill's. Groups then skip work, and `--keep` deletes the sound backups. Stop both for the time of a drill.

**Met:** in one fault.

**Test:** `backup-amid-a-drill-passes-for-whole`, `next-standby-vouches-for-the-topic-of-a-drill`, `backup-after-a-drill-prunes-the-last-copy-of-its-topic`.

**Found by:** an independent check of the work on 0.6.0.

**How it showed.** It takes no fault. One of two topics is promoted by force, as in the guide's drill, and gets a test record. At the source a group works off 100 more records, and writes its output to that topic.
The standby's backup ends with 0 and no warning, holds "all that its standby's source had" by a later time, and deletes the older backup. Its restore has 10 of the 110 records of output, the test record, and the group at 110.
A standby of that standby goes on taking cuts. Its forced promotion ends with 0 and no warning, says that all is here, and leaves the same.
If the source is lost amid the drill, and its topic is then deleted, the next backup lacks that topic, claims all, and deletes the last one that had it. A forced promotion then says that all is here, and does not name it.
It breaks M4, M5, M6, Q30 and Q40. 0.5.0 has it too.

**The cause.** `Mirrored::standing_verdict` (`mirror/src/cluster/mirrored.rs`) takes its time from the topics that are not promoted, and objects to a promoted one only if its move [was called off](standbys-backup-vouches-for-a-reopened-topic.md). A drill's topic passes for one whose home is here.
A forced promotion at the standby names such a topic, and does not count it. Neither a backup nor the next standby carries that on.

**A fix to try.** In `standing_verdict`, object to a chosen topic that is sealed and promoted beside others of its source that are still mirrored. Its deletion needs the same until it has a copy again, or `--keep` takes its last backup.

# first-backup-after-a-drill-passes-for-whole

**Status:** open, no time. **Kind:** B.

**Feature:** mirroring. **Title:** A backup that lacks a drill's topic claims all of the source.

**What is left:** If a drill's topic has been deleted and not yet copied again, and the last backup did not have it, a standby's backup lacks it and passes for whole. After a drill, wait for a cut of its topics.

**Met:** in one fault.

**Test:** `first-backup-after-a-drill-passes-for-whole`.

**Found by:** an independent check of the work on 0.6.0.

**How it showed.** One of two topics is promoted by force and deleted, as in the guide's drill, while the mirror is down. The standby's first backup ends with 0, and holds "all that its standby's source had" by a time at which the source had that topic. Its restore lacks it.
With a running mirror it showed too, in a backup that followed the deletion at once. It breaks M4. 0.5.0 has it too.

**The cause.** `heed_drill` (`mirror/src/backup/standby.rs`) asks `lacks_a_drilled_topic` only if the last backup had a topic that this one lacks. That is not so for a first backup or a new store, and by reading neither for a topic that is younger than the last backup.

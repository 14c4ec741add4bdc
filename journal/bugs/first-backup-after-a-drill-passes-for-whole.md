# first-backup-after-a-drill-passes-for-whole

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the work on 0.6.0.

**How it showed.** One of two topics is promoted by force and deleted, as in the guide's drill, while the mirror is down. The standby's first backup ends with 0, and holds "all that its standby's source had" by a time at which the source had that topic. Its restore lacks it.
With a running mirror it showed too, in a backup that followed the deletion at once. It broke M4. 0.5.0 has it too.

**The cause.** `heed_drill` (`mirror/src/backup/standby.rs`) asks `lacks_a_drilled_topic` only if the last backup had a topic that this one lacks. That is not so for a first backup or a new store, and by reading neither for a topic that is younger than the last backup.

It also asked only at the backup's end, by when a running mirror had made the topic again. A further standby did not ask at all.

**The fix.** `Cluster::standing` (`mirror/src/cluster/drills.rs`) judges for backups and further standbys alike, in the same look that gives the cut. While a drill's deleted topic has no copy, it objects until there is a cut that began after it first saw that.
By then the mirror has copied the topic again, unless its source no longer has it. It waits 10 s for that. No earlier backup has a say.

**The tests.** `only_a_cut_after_its_deletion_vouches_for_a_standby_without_a_drills_topic`, the case of this name, and `standby-is-whole-without-a-drills-topic-that-its-source-has-deleted`.

**The cost.** The metadata has neither the name of such a topic nor the time of its deletion. So if it never returns, each backup of that standby waits for a cut, and is whole only while a mirror runs, even if it chooses other topics.
The time of the cut is by the mirror's clock, and is compared with the backup's.

**What was dropped.** Handing the time of the first sight from one backup to the next would spare that wait. But a second drill between two backups would pass under the first one's time.

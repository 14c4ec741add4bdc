# backup-never-ends-while-topics-are-deleted

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of 0.5.0.

**How it showed.** A backup fails or never ends while topics are deleted or a partition has no leader. With two deletions a second, a backup neither ended nor said why in 120 s. It broke M8, N78.

**The cause.** Each deletion dropped the whole attempt, so one that took longer than the time between two deletions never ended. Every other step failed as a whole for one partition, and a name in `--topics` had to exist, though the last backup forbade leaving it out.

**The fix.** A partition whose topic is gone leaves the running attempt, and the others go on (`mirror/src/backup/absent.rs`). One that has no leader for 30 s keeps what the last backup has, and the backup is made at once, names it, and is not whole. A name that the last backup has is accepted, as is that of a copy by a mirror.

A backup still fails if a coordinator of groups stays without a leader, or if a partition loses its leader for 45 s amid its copy.

**The tests.** The cases of this name, `deleted-compacted-topic-fails-a-backup`, `deleted-named-topic-stops-every-backup` and `leaderless-partition-stops-every-backup`.

**The cost.** None.

**What remains.** A deleted name is accepted [only once](deleted-named-topic-stops-the-backup-after-next.md).

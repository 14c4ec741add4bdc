# consumer-at-the-end-is-called-stuck

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the fixes after 0.3.0.

**How it showed.** In `consumer-at-the-end-is-called-stuck`, a consumer that waited at the end of a quiet partition had a lag of 20,000. The command that `group why` offered for skipping one record would have sent it back over 19,999. No release had this bug.

**The cause.** [An earlier fix](group-stuck-before-its-first-commit.md) counted a partition without a commit from its start. librdkafka commits only where it has consumed.

**The fix.** Such a partition counts as unmeasured, unless it is empty. A group's lag is that of its commits, and is unknown where it would otherwise be 0. `group why` names the partition, does not call it stuck, and offers no skip.

**The tests.** The case, and `group-stuck-before-its-first-commit` for the opposite mistake.

**The cost.** A member that is stuck before its first commit shows in `shoal_group_unmeasured_partitions`, on which no shipped alert fires. Commits and ends cannot tell it from one that waits.

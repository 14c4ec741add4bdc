# backup-never-ends-while-topics-are-deleted

**Status:** open, no time. **Kind:** C.

**Feature:** mirroring. **Title:** Backups do not bear deletions or a missing leader.

**What is left:** A backup fails or never ends while topics are deleted or a partition has no leader.

**Met:** in one fault.

**Test:** `backup-never-ends-while-topics-are-deleted`, `deleted-compacted-topic-fails-a-backup`, `leaderless-partition-stops-every-backup`.

**Found by:** an independent check of 0.5.0.

**How it showed.** With two deletions a second, a backup neither ended nor said why in 120 s. It breaks M8, N78.

**The cause,** by reading. `copy_to_a_cut` drops its attempt at each deletion, and `begin_logs`, `back_up` and `Making::attempt` fail as a whole.

**A fix to try.** Drop such a partition from the running attempt, and note the flaw.

# hung-follower-beside-a-restarted-leader

**Status:** open, no time. **Kind:** C.

**Feature:** failover. **Title:** A follower whose reads hang can block its restarted leader.

**What is left:** If the leader of two replicas restarts amid a write while its follower's reads hang, the partition may take no writes until that disk reads again.

**Met:** in rare faults.

**Test:** `writes_resume_after_a_leader_reboots_beside_a_follower_whose_reads_hang`.

**Found by:** the trials for [hung-reads-stall-a-comparison](hung-reads-stall-a-comparison.md), in which it stalled at 6 of 12 moments.

It stalled just when the old leader's disk was the slow one. So probably that lacks a batch which only the hung disk can send. It was not traced.

The new leader cannot cut that batch, since it may have been read, and the other disk be old.

**A fix to try:** Keep uncommitted batches in memory, within a bound.

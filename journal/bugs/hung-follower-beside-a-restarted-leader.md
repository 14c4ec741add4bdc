# hung-follower-beside-a-restarted-leader

**Status:** open, not reproduced. **Kind:** C.

**What is left:** If the leader of two copies restarts amid a write while its follower's reads hang, the partition may take no writes until that disk reads again.

**Met:** in rare faults.

**Found by:** the trials for [hung-reads-stall-a-comparison](hung-reads-stall-a-comparison.md), in which it stalled at 6 of 12 moments.

It stalled just when the old leader's disk was the slow one. So probably that lacks a batch which only the hung disk can send. It was not traced.

# hung-follower-beside-a-restarted-leader

**Status:** fixed. **Kind:** C.

**Found by:** the trials for [hung-reads-stall-a-comparison](hung-reads-stall-a-comparison.md), in which it stalled at 6 of 12 moments.

**How it showed.** The leader of two replicas restarted amid a write while its follower's reads hung. The partition took no writes until that disk read again.

**The cause.** The follower led next, and had a batch that the other had not synced. It had left memory, so only the hung disk could send it. The new leader cannot cut that batch, since it may have been read, and the other disk be old.

**The fix.** A batch that is not committed stays in memory (`storage/src/store/flushing.rs`). Such batches may take 64 MiB, as much as a leader leaves unanswered, in equal parts for the deciders.
Beyond that, or if the broker with the hung disk has restarted too, no readable copy has the batch, and the wait is the price of keeping it.

**What failed.** A quarter of the cache was too little for the test, and would be for a busy leader.

**The cost.** That memory, while commits stand still.

**The test.** `writes_resume_after_a_leader_reboots_beside_a_follower_whose_reads_hang`, which was expected to fail.

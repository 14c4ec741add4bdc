# hung-follower-beside-a-restarted-leader

**Status:** fixed. **Kind:** C.

**Found by:** the trials for [hung-reads-stall-a-comparison](hung-reads-stall-a-comparison.md), in which it stalled at 6 of 12 moments.

**How it showed.** The leader of two replicas restarted amid a write while its follower's reads hung. The partition took no writes until that disk read again.

| Cause | Fix |
|---|---|
| The follower had a batch that the leader had not synced, and that had left memory. It cannot be cut, since it may have been read, and the other disk be old. | While the ISR has two members, a batch that is not committed stays in memory, up to 64 MiB in equal parts for the deciders (`storage/src/store/flushing.rs`). |
| The leader had synced the batch, but not that it was committed. Logs are compared from the lower high watermark, and the follower kept fingerprints only from its own. | It keeps them from the high watermark that it had when it appended a batch that is now committed (`KnownCommit` in `storage/src/log/tail.rs`). |

Neither changes what is compared or who is elected. Beyond that memory, or if the broker with the hung disk has restarted too, only that disk has what is needed. The wait is then the price of never losing a record.

**What failed.** We had guessed only the first cause. With its fix alone, three sets of dice of four stalled at the first moment, and a trace of the reads showed the second. A quarter of the cache was too little room for the batches. Keeping them for every log broke 15 tests that read uncommitted batches from disks, and a larger ISR has no need of it.

**The test.** `writes_resume_after_a_leader_reboots_beside_a_follower_whose_reads_hang`, which was expected to fail. It holds at all 12 moments with each of six sets of dice.

**The cost.** That memory while commits stand still. An idle log keeps the fingerprints of its last writes that were in flight together.

# refused-bytes-expire-records

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the core.

**How it showed.** A partition with `retention.bytes=4000000` held 100 small records. Both followers were paused, and the leader appended 10 MB that it then refused. It deleted the 100 records as surplus.
The followers elected one of themselves, and the 10 MB were cut. The partition was empty, and the cluster Healthy.

**The cause.** Retention counted every byte of the log, committed or not. Only the start that it found was held to the high watermark.

**The fix.** Only bytes below the high watermark count (`Log::least_committed_bytes` in `storage/src/log/retention.rs`). If the uncommitted batches have left memory, the segment with the high watermark does not count at all.

**The tests.** `behaviour::nor_do_batches_that_may_yet_be_cut_off` was seen to fail without the fix. The case has this bug's name. The simulator's seeds cannot show the bug, since their check counts every byte that was sent.

**The cost.** While its high watermark stands still, a log may keep a segment more than before. No `retention.bytes` but zero now lets a full follower skip an [overhang](../room.md#the-overhang). `retention.ms` still does.

In 2 of 18 runs at `5be5a9b` the case did not reach its verdict, and nothing was lost. The one that was traced met [two-of-three-return-in-vain](two-of-three-return-in-vain.md), since its paused followers were fenced 21 ms apart.

# deleted-segments-wait-for-a-checkpoint-without-room

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of 0.5.0.

**How it showed.** Another program filled the disk just after 25,000 partitions had got their first record. No write was taken 70 s and a restart after 200 MB were deleted. It breaks P47, P46.

**The cause.** `room_needed` capped the blocks of new segments at their batches' weight, so the checkpoint used up the reserve. A removed segment with any pointer then waited whole for that checkpoint. One that was removed later got no holes at all.

**The fix.** The reserve has a block for each log with a tail. And freeing waits for no checkpoint that it can do without (`free_removed_segments`). Holes are made at once in the shared files that recovery no longer replays, also in a store that is stuck.
A segment waits only for its pointers into later files, and only if it is mostly pointers.

**The tests.** `the_reserve_has_a_block_for_each_log_that_has_one_small_batch`, `a_store_that_is_stuck_frees_what_a_removed_log_has_in_its_own_files_and_in_shared_ones`, and the cases `deleted-segments-wait-for-a-checkpoint-without-room` and `stuck-store-frees-nothing-in-shared-files`.

**The cost.** The reserve grows by 5 KB for each partition that is being written. A segment that goes at once leaves its newest large batches until their shared file goes.

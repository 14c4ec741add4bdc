# busy-partition-never-catches-up

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of the fix of [never-catches-up](never-catches-up.md).

**How it showed.** One partition took 30 MB a second, with syncs of 40 ms. After a restart of 4 s, its follower fell 15 MB further behind each second.

**The cause.** A round took one piece of each partition, and a piece is no more than one read from the disk brings. A round that met a read in progress also ended. So once the records had left memory, the size of the round did not matter.

**The fix.** At first a round went over its partitions again until it was spent, and outlasted a read. The follower then stopped falling behind, but gained only 1 MB for each round trip and sync: it was 375, 423 and 383 MB behind at steps of 10 s.
Now [old data travels as a stream](../catching-up.md), and rounds no longer wait for each other.

**The tests.** `replicas::a_follower_catches_up_with_one_busy_partition_whose_records_have_left_memory` was seen to fail without the first fix. The case has this bug's name.

**The cost.** A follower that is behind is sent at least twice what it misses meanwhile, even if live writes suffer for that.

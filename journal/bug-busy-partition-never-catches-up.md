# busy-partition-never-catches-up

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of the fix of [never-catches-up](bug-never-catches-up.md).

**How it showed.** One partition took 30 MB a second, with syncs of 40 ms. After a restart of 4 s, its follower fell 15 MB further behind each second.

**The cause.** A round took one piece of each partition, and a piece is no more than one read from the disk brings. A round that met a read in progress also ended. So once the records had left memory, the size of the round did not matter.

**The fix.** A round goes over its partitions again until it is spent. If it has to wait for a read, it keeps what is left, and goes on when that read ends (`replication/src/catch_up.rs`).

**The tests.** `replicas::a_follower_catches_up_with_one_busy_partition_whose_records_have_left_memory` was seen to fail without the fix. The case is `busy-partition-never-catches-up`.

**The cost.** Rounds from the disk are now as large as those from memory, and so is what a live write may queue behind. Under a steady load the backlog still shrinks by only 1 MB a round.

# busy-partition-never-catches-up

**Status:** partly fixed. **Kind:** E.

**What is left:** Under a load of tens of megabytes a second on one link, a restarted follower gains only 1 MB for each round trip and sync, and so may take minutes to get back in sync. Nothing is lost. The case is expected to fail.

**Met:** in overload.

**Found by:** an independent check of the fix of [never-catches-up](bug-never-catches-up.md).

**How it showed.** One partition took 30 MB a second, with syncs of 40 ms. After a restart of 4 s, its follower fell 15 MB further behind each second.

**The cause.** A round took one piece of each partition, and a piece is no more than one read from the disk brings. A round that met a read in progress also ended. So once the records had left memory, the size of the round did not matter.

**The fix.** A round goes over its partitions again until it is spent. If it has to wait for a read, it keeps what is left, and goes on when that read ends (`replication/src/catch_up.rs`).

**The tests.** `replicas::a_follower_catches_up_with_one_busy_partition_whose_records_have_left_memory` was seen to fail without the fix. The case `busy-partition-never-catches-up` still failed in its one run with the fix, of a debug build on an overloaded machine. The follower was 375, 423 and 383 MB behind at steps of 10 s, so it no longer fell
steadily further behind, but we did not see it catch up. At `5be5a9b` the case held once, and an independent check saw the follower catch up in about 24 s at 20 MB a second. Making up for twice the growth is the next thing to try.

**The cost.** Rounds from the disk are now as large as those from memory, and so is what a live write may queue behind. Under a steady load the backlog still shrinks by only 1 MB a round.

# full-follower-takes-the-overhang

**Status:** fixed. **Kind:** C.

**Found by:** `full_disks::a_successor_cuts_the_write_so_that_the_end_is_known`, which failed for 5 of the first 40 values of `RESHUFFLE` at `45fc9c13`, and passed with its own dice.

**The cause.** A follower judges a batch by its last measure of the disk. If another program has filled the disk since, the batch is appended, and the write-ahead log finds no room. The follower then showed its leader a log that had the batch, and never confirmed it.
So a new leader did not learn what it lacked, could not [cut the uncommitted tail](../room.md#the-overhang), and refused its latest offset until there was room.

**The fix.** When a write finds no room, the write-ahead log notes where each log's unsynced batches begin. A follower tells its leader that, and what a trusted follower has never synced cannot have been committed.

| Option | Why not |
|---|---|
| The leader remembers how far the follower reached in its first session | It misses a batch that came from the leader before. |
| Every log notes how far it is synced | That is work for every append. The frames are instead decoded once, when the disk is found full. |
| Measure the disk before each batch | A call for each batch, and the disk can still fill just after it. |

**The test.** `full_disks::so_it_does_if_the_follower_has_taken_the_write_and_found_no_room` has the batch come from either leader.

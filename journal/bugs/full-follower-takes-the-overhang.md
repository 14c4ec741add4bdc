# full-follower-takes-the-overhang

**Status:** open, no time. **Kind:** C.

**What is left:** If another program fills a follower's disk just before a failover, the follower may take a write that it has no room for. The new leader then refuses its latest offset until there is room. Nothing is lost.

**Met:** in rare faults.

**Found by:** `full_disks::a_successor_cuts_the_write_so_that_the_end_is_known`, which fails for 5 of the first 40 values of `RESHUFFLE` at `45fc9c13`, and passes with its own dice.

A follower judges a batch by its last measure of the disk. If the batch arrives before the next, it is appended, and the journal finds no room. The follower then shows its leader a log that has the batch, and never confirms it.
So the leader does not learn what it lacked, and cannot [cut the overhang](../room.md#the-overhang). It is not known whether `cfeff3c` has this race.

# adoption-after-a-purge-revives-aborted-records

**Status:** fixed. **Kind:** B.

**The bug.** After a crash, a replica of a compacted topic could take aborted records for committed ones. It would serve them with `read_committed`, and its compaction could keep one in the place of a committed value. 0.4.0 has the same lines.

**Found by:** the simulator's seed 5014224, at `2e79289b`. It was not shown on processes.

**The cause.** A pass that purges aborted records forgets their transactions at once, and only the next checkpoint saves its segments. A transfer that began meanwhile took the shorter list along, and its adoption wrote that to the WAL.
A replay from the earlier checkpoint then had the old segments with the new list. A follower that returns does just that: it purges as far as its leader has, and catches up.

**The fix.** An adoption keeps the log's own aborted transactions from before the first that it brings. No stored byte changes, and it does not mend a copy that has already been saved so.
We did not make the adoption wait for a checkpoint, which would leave the WALs of 0.4.0 as they are.

**The test.** `a_replay_that_lacks_a_purge_knows_what_was_aborted_though_it_adopts_a_later_transfer` failed without the fix, as did the seed.

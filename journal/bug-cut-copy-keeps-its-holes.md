# cut-copy-keeps-its-holes

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the operator's tools, at `4cce615`.

**How it showed.** A leader was forced for a compacted topic. It had 100 keys, whose later values were given up. The other two copies returned, were cut back to its end, and were vouched for. They had compacted those 100 records away.
So the keys vanished at the next change of leader, and from every disk once the forced leader's was replaced, while the status said Healthy.

**The cause.** Two logs count as equal up to any offset where they have the same epoch. That holds for a compacted log only while the records that replaced others are kept.

**The fix** (`replication/src/follower.rs`). Such a log starts over, and copies the leader's. It is first set aside whole, since nobody has read the leader's. That happens in two cases.

- It may have been compacted, and must cut committed records that the leader is known to lack. That covers overrides, take-overs and elections that old disks have won.
- It was copied with gaps, and a leader has been forced since. Half a copy need not be cut at all, although the records that made its gaps are lost.

**The tests.** `cleanup::a_compacted_copy_that_loses_its_end_gets_back_the_records_which_that_had_replaced` and `so_does_half_a_copy_of_a_compacted_log_which_need_not_be_cut` were seen to fail without the fix. The case is `cut-copy-keeps-its-holes`.

**The cost.** After such a loss, each returning copy of a compacted partition writes one more file, which counts as unconfirmed, and is fetched anew before it is in sync. So it no longer mends damage in the leader's copy; those records are then only in that file.

**Limits,** known by reading. Half a copy is not recognised if no leader was forced, as when two old disks win an election, or if compaction had thinned its batches without removing any.

# cut-copy-keeps-its-holes

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the operator's tools, at `4cce615`.

**How it showed.** A leader was forced for a compacted topic. It had 100 keys, whose later values were given up. The other two copies returned, were cut back to its end, and were vouched for. They had compacted those 100 records away.
So the keys vanished at the next change of leader, and from every disk once the forced leader's was replaced, while the status said Healthy.

**The cause.** Two logs count as equal up to any offset where they have the same epoch. That holds for a compacted log only while the records that replaced others are kept.

**The fix** is that [giving records up begins a generation](../generations.md). The scripts below hold under it, `cleanup::but_not_before_its_leader_has_been_read` among them. The rest of this entry tells of the guesses that it replaced.

**The earlier fix.** Such a log starts over, and copies the leader's. It is first set aside whole, since nobody has read the leader's. That happens in two cases.

- It must cut committed records that the leader is known to lack, and a pass has covered some of those or it was copied with gaps. That covers overrides, take-overs and elections that old disks have won.
- It was copied with gaps, is out of sync or blank, and a leader has been forced since. Half a copy need not be cut at all, although the records that made its gaps are lost.

**The tests.** `cleanup::a_compacted_copy_that_loses_its_end_gets_back_the_records_which_that_had_replaced` and `half_a_copy_of_a_compacted_log_is_replaced_although_it_need_not_be_cut` were seen to fail without the fix. The case is `cut-copy-keeps-its-holes`.

**The cost.** After such a loss, each such copy writes one more file, which counts as unconfirmed, and is fetched anew before it is in sync. So it no longer mends damage in the leader's copy; those records are then only in that file.

**The first form went too far.** Every copy of a compacted topic that lost a committed record started over. An independent check of the fix gave up one record where no key had ever been replaced. The partition then took no writes if the forced leader had
eight bad bytes, or if the log filled over half of its followers' disks. Such copies are now only cut (`cleanup::a_copy_whose_lost_end_has_replaced_nothing_is_only_cut`, and the cases `start-over-drops-the-sound-copies` and `start-over-needs-half-the-disk`).
Both stalls remain for a copy that may have holes. We keep the fix, since they destroy nothing and the old bug did so in silence. The cure would be for the leader to read its log through first and say so, after which no file is needed. That was not built.

**The second form did not go far enough.** An independent check of it showed the first loss again, in a copy that had been rebuilt from batches which compaction had thinned but not removed. Such a batch now counts as a gap.
`compaction::a_batch_that_compaction_has_thinned_counts_as_a_gap` and the case `rebuilt-copy-keeps-its-holes` fail without that.

**Holes that are not noticed,** by reading. Half a copy is not recognised if no leader was forced, as when two old disks win an election. Nor is a log that a mend has made count as less compacted than it is.

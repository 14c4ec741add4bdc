# floor-in-a-gap

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the core.

**How it showed.** A copy was made of a compacted partition, and was cut off during a DeleteRecords at offset 50. When it succeeded its leader, the earliest offset went back to 0. No record came back, since compaction had left none there.

**The cause.** A floor deletes only as far as a log has the floor's epoch. A copy that is sent a gap counts it as the next epoch's, so this one had nothing of the floor's.

**The fix.** A floor also reaches into a gap that follows, unless the lineage says that the two epochs' histories may part before there (`replication/src/role.rs`).

**The tests.** `deletion::nor_with_a_copy_that_has_a_gap_where_the_deletion_ends` was seen to fail without the fix. The case is `floor-in-a-gap`.

**The cost.** None. After a take-over between the two epochs, when the promises are off, the gap is left as it was.

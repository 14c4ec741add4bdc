# compact-and-delete

**Status:** fixed. **Kind:** B.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

A topic that was both compacted and had a retention kept expired records for as long as new keys arrived. Compaction merged old segments into young ones, and retention goes by a segment's newest record.
A merge no longer makes records younger. The test is `old_records_are_not_kept_young_by_merging_them_with_new_ones`, and the planted bug is `compaction-keeps-old-records-young`. The case failed at `a6a1108`, and holds.

**Cost.** Such a topic keeps more segments.

# remade-output-makes-a-commit-safe

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the fixes.

**How it showed.** The copy of an output was behind, and the operator deleted it so that it would be made again. The group's commit became safe with no invoice copied, and a forced promotion left it there. Release 0.3.0 does the same.

**The cause.** A horizon dropped the partitions that were no longer followed, and so counted as reached.

**The fix.** The topic of such a partition is awaited again, like one that has no copy yet. That wait ends when a new copy has reached the source's end, or if the topic is promoted or gone from the source.

**The tests.** The case.

**The cost.** Safe commits, deletions and compaction wait until the new copy has caught up.

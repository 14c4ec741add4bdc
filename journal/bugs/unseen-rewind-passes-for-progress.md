# unseen-rewind-passes-for-progress

**Status:** open, not reproduced. **Kind:** A.

**What is left:** If a group is set back and passes its safe commit again while no mirror looks, a forced promotion can skip the work of that second pass.

**Met:** in rare faults.

**Found by:** reasoning, while [stale-safe-commit](stale-safe-commit.md) was fixed.

**The cause.** Offsets are all that a mirror sees of a group, so such a group counts as having gone on. The standby has the output of its first pass over those records, and may lack that of the second.

**What a fix needs.** The source would have to count a group's rewinds, which Kafka does not. None was tried.

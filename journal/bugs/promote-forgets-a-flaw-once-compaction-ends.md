# promote-forgets-a-flaw-once-compaction-ends

**Status:** fixed. **Kind:** B.

**Found by:** [the storm of copies](../copy-storm.md), with seed 2.

**How it showed.** A copy had missed a tombstone, and the mirror had said so. The topic then ceased to be compacted. `mirror --once` and the promotion ended with 0, and the deleted key was back.

**The cause.** Both compared only the topics that are compacted now, and did not look at the flaws that the target had noted.

**The fix.** A topic with a noted flaw is compared again, whatever its policy.

**The tests.** The case, and `copy-storm-with-a-move`.

**The cost.** None.

# doubt-of-a-deleted-topic-fails-every-backup

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of the fixes.

**How it showed.** A copy had a hole, and its topic was deleted at the source. Long after the standby had caught up, each of its backups ended with 1. It was a regression of [the rule for deletions](../copies-and-deletions.md) and what came with it.

**The cause.** Only the doubts of the topics that were still followed were settled.

**The fix.** The doubt of a hole says that output may be lacking, which passes with a later horizon whether or not the input's topic is left. So it is settled for such orphans too. A flaw in an orphan's own records, such as a missed tombstone, stays true and is still reported. The guide to backups names the way out.

**The tests.** The case.

**The cost.** The orphan keeps its hole, and the records before it, until it is deleted.

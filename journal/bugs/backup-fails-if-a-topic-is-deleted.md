# backup-fails-if-a-topic-is-deleted

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of 0.3.0.

**How it showed.**

- `backup-fails-if-a-topic-is-deleted`: M4. A topic is deleted while a backup of the running cluster is under way. On 0.3.0 it says: "error: no backup was made: cannot copy u-0: at this cluster, the broker answered UnknownTopicOrPartition"

**The cause.** The list of topics was read again only between copies.

**The fix.** A backup watches for deletions, and goes on with the topics that are left.

**The tests.** The case.

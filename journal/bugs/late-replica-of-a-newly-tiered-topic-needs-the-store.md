# late-replica-of-a-newly-tiered-topic-needs-the-store

**Status:** fixed. **Kind:** C.

**Found by:** reading, while mending [new-leader-of-a-newly-tiered-topic-needs-the-store](new-leader-of-a-newly-tiered-topic-needs-the-store.md).

**How it showed.** A topic that had deleted records was tiered while the store was away, and moved to a new leader. That refused the earliest offset.

**The cause.** Only a replica that had seen the topic untiered knew that its start was no forgotten upload.

**The fix.** From cluster version 11, a leader that knows it records that start as the empty tier's `local_before`, within about a second. That deletes nothing. A replica that begins just there then knows it too.

**The tests.** The case, and `a_late_replica_of_a_newly_tiered_topic_needs_no_store`.

**The cost.** One record in the metadata for each such partition.

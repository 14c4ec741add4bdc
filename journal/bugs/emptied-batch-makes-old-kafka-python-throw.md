# emptied-batch-makes-old-kafka-python-throw

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of 0.4.0.

**How it showed.** kafka-python 2.0.2 raised IndexError when a compacted partition ended in an expired tombstone.

**The cause.** [Compaction leaves an emptied batch there](empty-last-batch.md), which Kafka never does. That client takes the last record of any answer that has a batch.

**The fix.** Like kafka-go, it is never sent only such a batch. It is known by Fetch 4 on a connection that has named no software.

**The tests.** The case of this name, and `nor_does_an_old_kafka_python`.

**The cost.** Any other client that fetches so stays before the gap until a record follows. It misses none.

# keyless-kafkajs-loses-records

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the fixes.

**How it showed.** Eight producers each had one send of 20 records under way, for nine partitions. Requests to one broker were lost for 0.3 s, and its connections reset. No leader moved and no send failed, but 52 to 54 confirmed records were lost, and about as many stored twice. One record without a key in each send is enough. Release 0.3.0 has this too.

**The cause.** The client's retry runs the partitioner again, and [leaves out the brokers that have answered](kafkajs-skips-records.md). The remaining broker has stored nothing of the first attempt, so the batches are in sequence, and [its check](keyless-kafkajs-stores-twice.md) does not apply.

**The fix.** From cluster version 13 KafkaJS is shown [one gateway](../gateway.md), so no send is split. A retry has all the records again, however they are dealt out.

**The test** is the case of this name. Kafka loses 54 records in it.

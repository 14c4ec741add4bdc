# keyless-kafkajs-loses-records

**Status:** open, no time. **Kind:** A.

**What is left:** If a connection breaks before one broker has its part of a `send()` with records without keys, even an idempotent KafkaJS confirms it, with some records lost and others stored twice. Give records keys or partitions.

**Met:** in one fault.

**Test:** `keyless-kafkajs-loses-records`.

**Found by:** an independent check of the fixes.

**How it showed.** Eight producers each had one send of 20 records under way, for nine partitions. Requests to one broker were lost for 0.3 s, and its connections reset. No leader moved and no send failed, but 52 to 54 confirmed records were lost, and about as many stored twice. One record without a key in each send is enough. Release 0.3.0 has this too.

**The cause.** The client's retry runs the partitioner again, and [leaves out the brokers that have answered](kafkajs-skips-records.md). The remaining broker has stored nothing of the first attempt, so the batches are in sequence, and [its check](keyless-kafkajs-stores-twice.md) does not apply.

**A fix to try:** Fail a connection's first request to several partitions if it has records without keys, and its producer has written before. That also fails harmless sends after an idle connection was closed.

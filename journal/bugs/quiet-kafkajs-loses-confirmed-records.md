# quiet-kafkajs-loses-confirmed-records

**Status:** open, no time. **Kind:** A.

**Feature:** producing. **Title:** A quiet KafkaJS loses confirmed records with no fault.

**What is left:** After a day or two of silence, an idempotent KafkaJS that sends records without keys can have confirmed ones lost, others stored twice, and sends failed. Give records keys, or make the producer anew after a day of silence.

**Met:** in one fault.

**Test:** `quiet-kafkajs-loses-confirmed-records`, `quiet-kafkajs-fails-its-sends`.

**Found by:** an independent check of the fixes for slow networks and overload.

**How it shows.** Producers with one send at a time are silent for 50 hours, and then send 2 to 8 records at a time to nine partitions. Of 420 confirmed records, 9 were in no log and 39 were there twice.
With single records and twelve partitions, two sends of three failed. Nothing else happens to the cluster. Both cases hold after 20 hours, and on release 0.5.0.

**The cause.** Since [the fix for quiet producers](quiet-producer-loses-confirmed-records.md), a partition that has forgotten a producer refuses its next batch once, and waits for it to come again.
The retry of KafkaJS [runs the partitioner anew, and leaves out the brokers that have answered](keyless-kafkajs-loses-records.md). That used to take a broken connection. A single record goes to another partition in each retry, and is refused there too.

**A fix to try.** Let a forgotten producer of KafkaJS begin at once, unless its connection has had an earlier batch refused.

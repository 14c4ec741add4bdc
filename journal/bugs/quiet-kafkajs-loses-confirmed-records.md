# quiet-kafkajs-loses-confirmed-records

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the fixes for slow networks and overload.

**How it shows.** Producers with one send at a time are silent for 50 hours, and then send 2 to 8 records at a time to nine partitions. Of 420 confirmed records, 9 were in no log and 39 were there twice.
With single records and twelve partitions, two sends of three failed. Nothing else happens to the cluster. Both cases hold after 20 hours, and on release 0.5.0.

**The cause.** Since [the fix for quiet producers](quiet-producer-loses-confirmed-records.md), a partition that has forgotten a producer refuses its next batch once, and waits for it to come again.
The retry of KafkaJS [runs the partitioner anew, and leaves out the brokers that have answered](keyless-kafkajs-loses-records.md). That used to take a broken connection. A single record goes to another partition in each retry, and is refused there too.

**The fix.** A forgotten producer whose requests look like those of KafkaJS begins at once, [unless its connection has brought an earlier batch](../forgotten-producers.md) that was not confirmed. The first fix [covered only its seed connection](quiet-kafkajs-loses-records-before-the-raise.md).

**The tests.** `quiet-kafkajs-loses-confirmed-records` and `quiet-kafkajs-fails-its-sends`.

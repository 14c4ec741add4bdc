# wide-sarama-stores-twice

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the fixes.

**How it showed.** Idempotent producers of Sarama 1.45 with a time-out of 30 s wrote to nine partitions. One kill, clean stop or reset stored 20 to 64 confirmed records twice in one epoch. No release had this.

**The cause.** Sarama cuts its batches anew for a retry. It passed for [a KafkaJS that has wound back](idempotent-kafkajs-stands-still.md), so a batch that began as the last one did was stored, and compared with nothing. [The fix before](named-sarama-stores-twice.md) had removed another rule of that kind, and left this one.

**The fix.** The guess only has the batch compared. It is stored if no key and value of it is in any remembered batch that it overlaps, at any place and with any headers. If one is, or such a batch is deleted, thinned or too large to compare, it is out of order, as in 0.3.0. The same guess no longer exempts a batch from [the check for overtaken ones](concurrent-kafkajs-stores-twice.md).

| Option that lost, on reasoning | Why |
|---|---|
| Only tell Sarama by its name | It may have any client id. |
| Remove the rule | One restart would stop an idempotent KafkaJS for good. |

**The tests.** The case `wide-sarama-stores-twice` and its two siblings, which failed before. Also `a_batch_that_shares_a_record_with_one_that_it_overlaps_is_refused_however_it_is_cut` and `a_batch_that_overlaps_a_deleted_one_is_refused`.

**The cost.** As in 0.3.0, Sarama may report a failure for records that are stored. After a failed send, KafkaJS is refused for as long as its batches of another length share a record with the stored one, or if that can no longer be compared.

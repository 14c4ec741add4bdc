# other-contents-pass-for-a-retry

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of `cfeff3c`.

If one partition of a request fails, KafkaJS 2.2.4 winds back the sequences of all, even of those that were stored. Its next batch of as many records was acknowledged as a duplicate, and never stored. Kafka does the same.

**The rule** (`replication/src/leader/retries.rs`). Each remembered batch keeps the checksum that its header already has. A batch with the same sequence and checksum is a retry. If the checksum differs, the leader reads the original,
from disk if need be, and compares the key, value and headers of every record. A retry with new dates or another codec is still a retry. Other records are stored if the sequence is that of the producer's last batch, and are otherwise
out of order. If the original is gone, the batch gets the error of an evicted producer. An evicted producer's batch was never called a duplicate.

| Option that lost, on reasoning | Why |
|---|---|
| The checksum alone | KafkaJS dates each retry anew, so true retries would be stored twice. |
| A digest of the first record | It misses batches that differ later, and every follower would decompress every batch to learn it. |
| Always read the original | A true retry would fail once retention had taken its original, and wait for a disk otherwise. |
| Refuse the other batch | KafkaJS would wind back again, and never write to that partition. |

**The cost.** A write that is no retry copies four more bytes. A first draft grew each remembered batch from 32 to 36 bytes, and failed the test of the freight network's budget. Its timestamp now takes 44 bits and its place four, so it is 32 again.
On disk the checksum is the upper half of a number of variable length, so older checkpoints read unchanged. Comparing is done on the data thread, and limited to 16 MiB a second. Beyond that, such a batch gets a retriable error.

**The limits.** Two batches share a checksum once in four billion. [The table of batches](../batch-table.md) has since narrowed this rule. KafkaJS also [loses records in another way](kafkajs-skips-records.md).

**Tests.** `retries.rs` among the API's tests, and the case of this name, with a blackout and a failover. Of four acknowledged batches it found one before, and finds four now.

KafkaJS itself was run once with an oversized record. It had lost two confirmed records that way, and now all 36 are stored once.

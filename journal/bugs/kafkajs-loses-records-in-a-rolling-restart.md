# kafkajs-loses-records-in-a-rolling-restart

**Status:** open, no time. **Kind:** A.

**What is left:** In a rolling restart, KafkaJS can confirm a `send()` to several partitions of which a part was refused.

**Met:** in one fault.

**Test:** `kafkajs-loses-records-in-a-rolling-restart`.

**Found by:** an independent check of 0.3.0.

- `kafkajs-loses-records-in-a-rolling-restart`: Stock KafkaJS sends to six partitions in each call, while each broker is stopped cleanly and started, twice. On 0.3.0 it says: "4 of 69690 confirmed records are not in the log"

**Cause:** KafkaJS confirms a `send()` to several partitions whose refused part it never sends again. Three rolling restarts lost 4, 6 and 6 confirmed records.

**A fix to try:** **"No broker can prevent this" is not shown, and nothing was tried.** The measured trigger is a retriable refusal by a live broker. That broker could forward the write to the new leader, or give KafkaJS an error that it does not retry. Shoal already has special answers for KafkaJS, kafka-go and librdkafka. A crashed broker would remain the client's fault.

No fix has been tried.

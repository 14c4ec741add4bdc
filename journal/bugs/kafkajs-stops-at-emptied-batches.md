# kafkajs-stops-at-emptied-batches

**Status:** open, no time. **Kind:** C.

**What is left:** KafkaJS stops for good at tens of thousands of batches in a row that compaction has emptied.

**Met:** in rare faults.

**Test:** `kafkajs-stops-at-emptied-batches`.

**Found by:** an independent check of 0.3.0.

- `kafkajs-stops-at-emptied-batches`: P59. 50,000 short-lived idempotent producers each write one key of a compacted topic. The control has 5,000. On 0.3.0 it says: "in 30 s and 13287 fetches KafkaJS gets only ['first']"

**Cause, and a fix to try:** `passed_bytes` in `api/src/data/fetch/cursor.rs`. Read on to a record.

No fix has been tried.

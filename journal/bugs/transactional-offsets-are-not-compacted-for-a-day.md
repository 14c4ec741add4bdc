# transactional-offsets-are-not-compacted-for-a-day

**Status:** open, no time. **Kind:** E.

**What is left:** Offsets that are committed in transactions take room for a day, so a coordinator may load gigabytes.

**Met:** in one fault.

**Test:** `transactional-offsets-are-not-compacted-for-a-day`.

**Found by:** an independent check of 0.3.0.

- `transactional-offsets-are-not-compacted-for-a-day`: X7. A group commits its 1,000 offsets in 6,000 transactions, as Kafka Streams does in ten minutes. Once compaction has had a minute, the log that a new coordinator must read has to be small, as it is after as many plain commits. On 0.3.0 it says: "1,000 offsets take 222 MB, and a new coordinator loads them for 2.5 s"

**Cause.** `Key::Pending` (`groups/src/record.rs`) holds the transaction's number, so every offset of every transaction has a new key, and leaves a tombstone.
`creation` (`coordinator/src/topic.rs`) keeps the default `delete.retention.ms` of a day, and nobody may change it.

**Fix.** Use keys again: put the number in the value, and in the key only modulo a bound above `MOST_ENDINGS`. A shorter life for these tombstones helps too.

No fix has been tried.

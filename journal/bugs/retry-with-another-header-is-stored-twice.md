# retry-with-another-header-is-stored-twice

**Status:** open, no time. **Kind:** B.

**What is left:** An idempotent retry with one more header, as Sarama sends with tracing, is stored twice.

**Met:** in one fault.

**Test:** `retry-with-another-header-is-stored-twice`.

**Found by:** an independent check of 0.3.0.

- `retry-with-another-header-is-stored-twice`: Idempotent producers of Sarama 1.45.2 have an interceptor that adds a header, and their leader is killed four times. Each acknowledged record must be there, and none twice. The control has no interceptor.

**The cause.** `has_same_records` (`records/src/compare.rs`) compares the headers too. `Leader::examine` (`replication/src/leader/retries.rs`) turns `Verdict::OtherRecords` into `SequenceCheck::Next`.
So the rule that mends KafkaJS's reused sequences takes this retry for a new batch. docs/compatibility.md states the rule, but P12 has no such exception.

**A fix.** If keys and values agree and only headers differ, do not store the batch. Take it for a retry when its headers begin with the original's.
Otherwise a refusal keeps both P12 and P99, and the case accepts one.

**The same mistake:** any client whose retry differs within its records, such as an interceptor that writes a new span id.

No fix has been tried.

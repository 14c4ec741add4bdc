# lost-refusal-lets-kafkajs-store-twice

**Status:** partly fixed. **Kind:** B.

**What is left:** If two answers in a row are lost, an idempotent KafkaJS with concurrent sends can store a record twice, if its `requestTimeout` is under 10 s or its retries take over two minutes.

**Met:** in rare faults.

**Test:** `late-refusal-lets-a-hasty-kafkajs-store-twice`.

**Found by:** an independent check of the fixes.

**How it showed.** Two sends were confirmed, and the log held three records.

**The cause.** The retry of an [overtaken batch](concurrent-kafkajs-stores-twice.md) was refused only once. If that refusal was lost, the next retry was compared with nothing.

**The fix.** The leader forgets the batch only if the producer writes again within 10 s of the refusal, over a connection that has carried one (`replication/src/leader/overtaken.rs`).
The connection alone was not enough: KafkaJS keeps it open after a time-out, and still stored the record twice.

**Why the rest stays.** A retry after a quick time-out has the same bytes as a new send of the same record. To refuse both would fail, for two minutes, an application that repeats a failed send or often sends equal records.

**The tests.** `an_overtaken_batch_is_refused_again_if_its_refusal_may_have_been_lost`. The cases `lost-refusal-lets-kafkajs-store-twice` and `late-refusal-lets-kafkajs-store-twice` hold now.

**The cost.** An application that connects anew, or waits 10 s, before it repeats such a failed send is refused again, for up to two minutes. The records of a true repeat are in the log. But a new send of an equal record is refused too, and is not stored:
an application that sent one every 11 s failed ten sends in a row, and those are not in the log. At 5 s none failed, nor did any in 0.3.0.

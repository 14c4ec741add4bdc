# lost-refusal-lets-kafkajs-store-twice

**Status:** open, no time. **Kind:** B.

**What is left:** If two answers in a row are lost, an idempotent KafkaJS with concurrent sends can store a record twice.

**Met:** in rare faults.

**Test:** `lost-refusal-lets-kafkajs-store-twice`.

**Found by:** an independent check of the fixes.

**The cause.** The retry of an [overtaken batch](concurrent-kafkajs-stores-twice.md) is refused only once. If that refusal is lost, the next retry is compared with nothing.

**A fix to try:** Forget the batch only once that connection has sent its next write.

# late-start-aborts-a-later-transaction

**Status:** open, no time. **Kind:** E.

**What is left:** A delayed InitProducerId can fence the only producer of its id.

**Met:** in one fault.

**Test:** `late-start-aborts-a-later-transaction`.

**Found by:** an independent check of 0.3.0.

- `late-start-aborts-a-later-transaction`: X6. The packets of a Java producer's InitProducerId are lost for a while, so it closes that connection and asks again over another. The first try arrives amid its third transaction, which must still commit. On 0.3.0 it says: "the only producer is told org.apache.kafka.common.errors.ProducerFencedException: There is a newer producer with the same transactionalId which fe"

**Cause.** `Shard::decide` does not look at the connection of `Question::Init`.

**Fix.** Remember when the last Init's connection was opened, and probe an Init that comes over an older one.

No fix has been tried.

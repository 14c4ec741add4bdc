# deleted-batches-fail-new-sends-of-kafkajs

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of the fixes.

**How it showed.** After one lost answer, an idempotent KafkaJS had one sound send refused for each earlier leader whose batches had been deleted. No release had this.

**The cause.** 460438ff took any new batch for the repeat of an [overtaken one](concurrent-kafkajs-stores-twice.md) that could not be read.

**The fix.** Only a batch that is seen to repeat one is refused.

**The tests.** The case `deleted-batches-fail-new-sends-of-kafkajs`, which failed before.

**Since then** [the whole guard has been deleted](../faults-of-clients.md#the-guard-that-was-deleted).

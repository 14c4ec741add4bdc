# send-after-a-refusal-commits-half-a-transaction

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of [the guard of split sends](../split-sends.md), before its release.

**How it showed.** A broker was restarted between two transactions of KafkaJS. A later one was committed without that broker's share.

**The cause.** Needless refusals of metadata left the client with its old map. In a transaction each part first waits for its coordinator, so one could fail and ask for metadata before the others had written, and was answered.

**The fix.** [The guard leaves transactions alone](refused-metadata-ends-a-transactional-kafkajs.md). Outside one, all parts are sent together.

**The tests.** The case of this name.

**The cost.** That of the same fix.

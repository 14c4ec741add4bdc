# transaction-after-an-abort-can-fail

**Status:** open, not reproduced. **Kind:** C.

**Feature:** transactions. **Title:** librdkafka's transaction after an abort can fail.

**What is left:** With no fault, librdkafka's transaction after an abort can fail. Behind a proxy, a late InitProducerId can fence the only producer.

**Met:** in one fault.

**Found by:** an independent check of 0.5.0, which compared the list of known issues with the journal and tried the commands.

It is the rest of [abort-of-librdkafka-stalls-the-next-transaction](abort-of-librdkafka-stalls-the-next-transaction.md) and [late-start-aborts-a-later-transaction](late-start-aborts-a-later-transaction.md).

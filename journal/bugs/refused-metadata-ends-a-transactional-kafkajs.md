# refused-metadata-ends-a-transactional-kafkajs

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of [the guard of split sends](../split-sends.md), before its release.

**How it showed.** After one leader's move, 7 of 12 transactional producers of KafkaJS could neither abort nor begin again.

**The cause.** The abort of the failed send needs metadata too, and another broker refused that once more. KafkaJS never leaves the state of an abort that has failed.

**The fix.** The guard leaves transactions alone.

**The tests.** The case of this name.

**The cost.** A split send in a transaction [can lose records](kafkajs-skips-records.md), as on 0.3.0.

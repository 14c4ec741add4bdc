# needless-refusal-tears-a-transaction-of-kafkajs

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the fixes after 0.3.0.

**How it showed.** A leader was moved away and back. A later commit of KafkaJS was confirmed with one record lost, and others doubled.

**The cause.** It came from [the guard against batches behind a refused one](batch-behind-a-reused-sequence-confirms-it.md), which refused the first good batch once. [KafkaJS's retry](kafkajs-skips-records.md) then lost records.

**The fix.** The guard leaves out a client that asks for versions and names no software, as KafkaJS does. Librdkafka names itself.

**The tests.** The case `needless-refusal-tears-a-transaction-of-kafkajs`, which failed before.

**The cost.** None that a user meets.

# named-sarama-stores-twice

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the fixes.

**How it showed.** An idempotent Sarama 1.45 with a client id of its own and a time-out of 30 s stored up to 165 confirmed records twice after one killed leader. No release had this.

**The cause.** After a broken connection it cuts its batches anew, so a retry is out of order. 460438ff took it for [a KafkaJS that had lost count](concurrent-kafkajs-is-refused-for-good.md), and stored it.

**The fix.** That rule is gone.

**The tests.** The case `named-sarama-stores-twice`, which failed before.

**The cost.** The bug that the rule had fixed is open again.

# killed-follower-strands-kafkajs

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of the fixes after 0.3.0.

**How it showed.** Of six groups of KafkaJS that read from the follower in their rack, four got no record and no error for a minute after it was killed. Some also stood still when that follower came back.

**The cause.** KafkaJS has fetchers only for the brokers of its last metadata, and keeps a preferred replica for five minutes whether or not that is among them. It then asks no broker, so none can redirect it.

**The fix.** A leader sends no fetch of KafkaJS to a follower. It knows one by `kafkajs::may_have_sent`, which [misses those that read uncommitted](uncommitted-kafkajs-keeps-a-dead-follower.md).

**The tests.** The cases `killed-follower-strands-kafkajs`, `returning-follower-strands-kafkajs` and `mended-cut-strands-kafkajs`, which failed before.

**The cost.** KafkaJS reads from leaders, across racks. That part of P109 gives way to the other, that a consumer moves on.

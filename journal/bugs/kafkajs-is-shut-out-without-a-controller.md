# kafkajs-is-shut-out-without-a-controller

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of the fixes after 0.3.0.

**How it showed.** With three of five brokers paused, a new KafkaJS could not write to a partition that went on, and librdkafka's writes to it waited up to 9 s.

**The cause.** It came from [the fix for a minority](two-cut-off-brokers-keep-their-producers.md). KafkaJS drops a whole answer for one partition's error. Librdkafka asks again and again, was hung up on each time, and backed off.

**The fix.** Such a partition has no leader and no error. A connection over which librdkafka does more than ask the way is closed only once it is 12 s old. With that rule for all, Java's consumer stood for a minute: it goes on fetching from the old leader, and each hang-up is only a chance to ask elsewhere.

**The tests.** The cases `kafkajs-is-shut-out-without-a-controller` and `minority-hangs-up-on-a-working-producer`, which failed before.

**The cost.** Librdkafka may need 12 s more for each broker of a minority that it tries. Writes with `acks=0` that follow the question on a closed connection are dropped.

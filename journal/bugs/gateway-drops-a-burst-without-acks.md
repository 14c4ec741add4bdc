# gateway-drops-a-burst-without-acks

**Status:** open, no time. **Kind:** A.

**Feature:** producing. **Title:** A gateway drops much of a burst of KafkaJS, or stores some twice.

**What is left:** With no fault, a gateway fails those of a producer's sends that it cannot finish within 4.5 s, at 64 for each round trip. With `acks: 0` they are lost, and otherwise some are stored twice or fail. Put many records into each send, and await it.

**Met:** in one fault.

**Test:** `gateway-drops-a-burst-without-acks` and `gateway-times-a-burst-out`.

**Found by:** an independent check of the work on 0.6.0.

**How it showed.** KafkaJS made 20,000 small sends at once, with brokers 30 ms apart. With `acks: 0`, 12,128 were never stored. With its default, 318 were stored twice. A gateway that leads, and 0.5.0, store each once.

**The cause.** A caller works on `MOST_ACTIVE_JOBS` requests, but the scheduler lets thousands begin, and the time of each runs from its arrival. One that is sent just before it is due ends the tunnel, and leaves all in it in doubt. Those behind it fail unsent.

**A fix to try:** Count a job's time from when it becomes active, or read no more of a connection that has so many.

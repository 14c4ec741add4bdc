# gateway-drops-a-burst-without-acks

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the work on 0.6.0.

**How it showed.** KafkaJS made 20,000 small sends at once, with brokers 30 ms apart. With `acks: 0`, 12,128 were never stored. With its default, 318 were stored twice. A gateway that leads, and 0.5.0, store each once.

**The cause.** A caller works on `MOST_ACTIVE_JOBS` requests, but the scheduler lets thousands begin, and the time of each runs from its arrival. One that is sent just before it is due ends the tunnel, and leaves all in it in doubt. Those behind it fail unsent.

**The fix.** A request's time runs from its connection's last success before its turn, up to its own time-out. One that wants no answer has an hour. And a caller works on 512 requests.

**The tests.** The case of this name, `gateway-times-a-burst-out`, and `a_burst_of_writes_waits_at_its_gateway_for_as_long_as_its_queue_moves`.

**The cost.** Each event of a connection with so long a queue visits eight times as many requests. It was not timed.

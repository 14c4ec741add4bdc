# far-leaders-are-out-of-a-gateways-reach

**Status:** open, no time. **Kind:** C.

**Feature:** producing. **Title:** KafkaJS cannot write if round trips between brokers take over 400 ms.

**What is left:** If a gateway's round trip to a leader takes over 400 ms, a busy KafkaJS cannot write to that leader's partitions. Without idempotence, its retries store the rest of each send several times. Use another client there.

**Met:** in one fault.

**Test:** `far-leaders-are-out-of-a-gateways-reach`.

**Found by:** an independent check of 0.6.0's fixes.

**How it showed.** Three healthy brokers were 480 ms apart, and librdkafka could write. Of 30 sends of KafkaJS, one a second, 27 and 30 failed, and the log had 150 repeats. None failed at 300 ms, or on 0.5.0. That breaks P59.
A lone first send got through after 13 to 19 s. Beside an overload on near links of 40 Mbit/s, one of three took 18 s.

**The cause.** `OPEN_TIMEOUT` is fixed at 400 ms. A tunnel that is not open by then is ended, and tried the other way. So one opens only while its caller has no request, and is not reviewed.

**A fix to try:** Let that wait follow the measured round trip, as the other waits for peers do, and take whichever of the two openings is answered first. `Tunnels::openings` relies on the same bound.

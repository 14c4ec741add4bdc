# far-leaders-are-out-of-a-gateways-reach

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of 0.6.0's fixes.

**How it showed.** Three healthy brokers were 480 ms apart, and librdkafka could write. Of 30 sends of KafkaJS, one a second, 27 and 30 failed, and the log had 150 repeats. None failed at 300 ms, or on 0.5.0. That breaks P59.
A lone first send got through after 13 to 19 s. Beside an overload on near links of 40 Mbit/s, one of three took 18 s.

**The cause.** `OPEN_TIMEOUT` is fixed at 400 ms. A tunnel that is not open by then is ended, and tried the other way. So one opens only while its caller has no request, and is not reviewed.

**The fix.** That wait, and those for a leader and its answer, grow by two measured round trips. Once both ways have failed it also doubles, up to 3.2 s, since a link's queue is not measured. An opening tells the leader its own bound.

**The tests.** The case, and `a_tunnel_opens_on_a_network_whose_round_trip_takes_a_second`.

**The cost.** On a slow network a cut link is gone around later, and a write through a gateway fails later, by up to 2 s.

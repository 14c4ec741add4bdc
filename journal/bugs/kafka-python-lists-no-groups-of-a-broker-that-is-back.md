# kafka-python-lists-no-groups-of-a-broker-that-is-back

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.5.0, the second.

**How it showed.** kafka-python 3.0.13 starts while one of three brokers is stopped. It lists 20 of 30 groups, 45 s after that broker's return. A client that was already running listed 15 of 30 groups and 4 of 8 transactions after a pause of the controller. Kafka 4.4 fails the case too. It breaks Q8, which has no such exception.

**The cause.** The client asks only the brokers in its cached metadata, which it keeps for five minutes. `GATHERED_WITHIN` assumes that a client asks every broker within 2 s.

**The fix.** The broker that gave the client its metadata is among those that it asks. So each broker remembers which brokers it has named to kafka-python (`lists/told_brokers.rs`), and hangs up on a list if another is listed by then. The call fails, and the client fetches metadata.

**What lost,** on reading. A connection that owes the shards which it has listed before would name groups twice once its client knows the new broker, and covers no first list. To hang up on every connection from before the return would fail one call for each broker.

**The tests.** The case, and `kafka_python_is_hung_up_on_once_if_it_was_not_told_of_a_broker`.

**The cost.** Within six minutes of a return a list may fail needlessly, if the client has since had metadata from another broker. [Two clients of one name](namesakes-of-kafka-python-list-some-groups.md) can be taken for one.

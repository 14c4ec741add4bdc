# old-leader-reorders-kafka-python

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.6.0's fixes.

**How it showed.** A producer wrote numbered records, and renewed its metadata each second. The brokers were 10 ms apart. Later records lay before earlier ones after 3 of 12 planned moves, and after 7 of 30.
None did without the moves, at 2 ms, or on 0.5.0, which refuses such writes. By default the metadata is renewed every five minutes. That breaks P16 and P59.

**The cause.** Its writes have the version and the leader epoch of KafkaJS's, on a connection without a handshake. So `may_write_to_a_gateway` lets the former leader pass them on, although that client was never shown a gateway.
Its next metadata names the true leader, and what it sends there overtakes what is still in the tunnel.

**The fix.** A batch with that leader epoch must also have a producer's epoch, as KafkaJS gives even without an id, unless its client was shown a gateway. Kafka-python gives none, and is refused as on 0.5.0.

**What lost,** on reading. To serve only those that were shown a gateway would shut out a KafkaJS whose connections come from different addresses.

**The tests.** The case, and `a_write_with_the_bytes_of_an_old_kafka_python_is_not_passed_on`.

# old-leader-reorders-kafka-python

**Status:** open, no time. **Kind:** B.

**Feature:** producing. **Title:** When a leader moves, records of kafka-python 2.0 can be stored out of order.

**What is left:** After a leader has moved, kafka-python 2.0 can have confirmed records stored before earlier ones of the same partition, although it has retried nothing. Set `max_in_flight_requests_per_connection=1`.

**Met:** in one fault.

**Test:** `old-leader-reorders-kafka-python`.

**Found by:** an independent check of 0.6.0's fixes.

**How it showed.** A producer wrote numbered records, and renewed its metadata each second. The brokers were 10 ms apart. Later records lay before earlier ones after 3 of 12 planned moves, and after 7 of 30.
None did without the moves, at 2 ms, or on 0.5.0, which refuses such writes. By default the metadata is renewed every five minutes. That breaks P16 and P59.

**The cause.** Its writes have the version and the leader epoch of KafkaJS's, on a connection without a handshake. So `may_write_to_a_gateway` lets the former leader pass them on, although that client was never shown a gateway.
Its next metadata names the true leader, and what it sends there overtakes what is still in the tunnel.

**A fix to try:** Pass writes on only for a client that has asked for metadata as KafkaJS does, or whose batches have KafkaJS's whole signature.

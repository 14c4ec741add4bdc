# kafkajs-with-new-connections-loses-records

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.4.0.

**How it showed.** A `send()` of 120 records with keys succeeded, and 18 or 46 of them were not in the log. Its producer had connected to the other brokers only after a leader had moved. Release 0.3.0 loses them too.

**The cause.** The loss is [the client's retry](kafkajs-skips-records.md). [The guard](../split-sends.md) missed it, since it took a connection to know of every move before its opening. KafkaJS keeps its metadata for five minutes, across connections.
A broker that had just started, or had had no such sender, also had no note of the move.

**The fix.** A connection knows of no move until it has been given metadata. A broker notes for every topic when a partition last changed, and counts its own start as such a change. That is taken for a move only if some leader of the topic has ever moved.
To note the leaders themselves would have meant a pass over every partition of a failed rack.

**The tests.** The case of this name, `quiet-kafkajs-loses-records-in-a-rolling-restart`, `reconnected-kafkajs-loses-records` and `a_connection_that_is_younger_than_the_move_is_refused_too_unless_it_has_had_metadata`.

**The cost.** For five minutes after a move or a restart, a producer that started later may also have one send failed by each broker, if it asks for metadata after a send to several partitions. Its first send to a further topic does that.

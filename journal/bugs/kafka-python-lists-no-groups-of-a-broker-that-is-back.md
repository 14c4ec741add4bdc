# kafka-python-lists-no-groups-of-a-broker-that-is-back

**Status:** open, no time. **Kind:** B.

**Feature:** admin. **Title:** kafka-python leaves out the groups of a broker that is back.

**What is left:** An admin client of kafka-python that has fetched its metadata while a broker was away lists none of that broker's groups or transactions, with no error, until it fetches metadata again. Make a new client for each list.

**Met:** in one fault.

**Test:** `kafka-python-lists-no-groups-of-a-broker-that-is-back`.

**Found by:** an independent check of 0.5.0, the second.

**How it showed.** kafka-python 3.0.13 starts while one of three brokers is stopped. It lists 20 of 30 groups, 45 s after that broker's return. A client that was already running listed 15 of 30 groups and 4 of 8 transactions after a pause of the controller. Kafka 4.4 fails the case too. It breaks Q8, which has no such exception.

**The cause,** by reading. The client asks only the brokers in its cached metadata, which it keeps for five minutes. `GATHERED_WITHIN` assumes that a client asks every broker within 2 s.

**A fix to try.** Let a connection owe the shards that it has listed before, as Java's does, until its client has fetched metadata. Otherwise this is the client's fault, and Q8 must say so.

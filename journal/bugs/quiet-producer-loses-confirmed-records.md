# quiet-producer-loses-confirmed-records

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.5.0, the second.

**How it shows.** Eight producers of librdkafka 2.16.2 have each written once to a partition of two replicas. The follower restarts cleanly while they send six records of 600 KB each, over a line of 40 Mbit/s.
All 48 are confirmed, and 3 to 9 are in no log. The status is Healthy. That breaks P2, P7 and P12. 0.4.0 has it too.

In the first case both clocks of every broker have advanced by 50 hours in between. In the second no clock is touched, and 200,000 other producers have written once, under the default budget.
With 20 hours, or 50,000 producers, nothing is lost.

**The cause.** `Producers::check` (`storage/src/log/producers.rs`) takes any sequence for the next if it does not know the producer, and the expired or the evicted ids cover it.
So one batch gets NOT_ENOUGH_REPLICAS, the follower returns, and the batch behind it on the same connection is stored. Librdkafka takes a success for that of all earlier batches, and never sends the first again.
A leader guards against that habit (`owed` in `partitions/src/writes.rs`), but only for transactional batches.

**How far it reaches.** Three replicas lost 4 of 48 while two restarted. The ids are covered up to the highest of each giver, so producers that had never been silent, and were new to the partition, lost 6 of 48 once younger
ones had expired there. With `max.in.flight=1` nothing was lost. Each of those was run once. By the code any retriable refusal will do, such as that of a new leader whose metadata is late.

Java confirms no batch by another's answer. But with three replicas and one paused leader, its next batch can reach the successor first, and is stored. The earlier one then fails with UNKNOWN_SERVER_ERROR, which breaks P15.
That case holds if Java does not learn of the successor before the pause ends.

The cases use large records so that librdkafka has several batches in flight. Its debug log showed one in flight at a time with batches of 99 records.

**The fix.** A leader takes no batch that begins midway from a producer that its log does not know. It is refused as a young gap, which clients retry, and is stored once its connection has sent it again with no earlier one in between.
That is how a producer that has [outlived its topic](recreated-for-producer.md) begins. An earlier batch that is turned away before it reaches its partition now counts too. Transactional batches keep their own guard.
Clients that such a refusal harms [get it only behind a batch that is really missing](../forgotten-producers.md).

**The tests.** The cases `quiet-producer-loses-confirmed-records`, `evicted-producer-loses-confirmed-records` and `quiet-producer-of-java-fails-in-a-failover`, and `a_forgotten_producer_goes_on_only_from_its_earliest_batch`.

**The cost.** One retry of a forgotten producer's first batch in each partition. A client that retries over new connections waits 3 s. At first it waited for ever, which `retries_are_recognised_while_a_producers_sequence_wraps` showed.

# consumer-stands-still-after-a-whole-restart

**Status:** open, tried. **Kind:** C.

**Feature:** consuming. **Title:** A librdkafka consumer can deadlock when all brokers stop together.

**What is left:** When all brokers are stopped together, a consumer of librdkafka can deadlock, and reads nothing once they are back. Restart a consumer that sends no statistics.

**Met:** in one fault.

**Test:** `consumer-stands-still-after-a-whole-restart`, `clean-stop-lists-no-brokers`.

**Found by:** a run of all the cases.

**How it showed.** On a busy machine `clean-stop-lists-no-brokers` failed in four of six runs, and in three of six on 0.3.0. No client was told of no brokers, which is the bug that the case was written for.

**The cause** is [the client's deadlock](librdkafka-deadlock.md). The first broker handed its partitions to others, which stopped a few milliseconds later. The consumer asked those where an epoch ended, and then retired their handles.
In two consumers' stacks, the main thread waited in `rd_kafka_toppar_handle_OffsetForLeaderEpoch` for the client's lock, and a broker's thread in `rd_kafka_broker_fail` for the partition's.

**What was tried.** The controller gathered hand-overs. Brokers that stopped together were then taken out in one decision, and none led in between.

| Deadlocked, of 20 slowed consumers in six restarts | Signals 5 ms apart | 70 ms apart |
|---|--:|--:|
| No wait, as today | 10 | not run |
| Waiting as a routine request, for up to 20 ms, which any other decision cuts short | 0, 0, 7 | 8 |
| A fixed wait of 50 ms | 0, 0, 0 | 10 |

**Why it was undone.** A successor can be told to stop just after any wait, so that only moves the danger. The fixed wait also broke `a_broker_that_stops_hears_at_once_that_it_has_handed_over`, which allows 30 ms. A fixed wait within that was not tried.
The consumers escaped while [stopped brokers were still listed](only-the-last-broker-is-listed.md) too, but that broke other requests.

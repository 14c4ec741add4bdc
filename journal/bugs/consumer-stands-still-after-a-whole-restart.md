# consumer-stands-still-after-a-whole-restart

**Status:** partly fixed. **Kind:** C.

**What is left:** If a broker is stopped just as it takes over from another, a consumer of librdkafka can deadlock, and reads nothing once they are back. Restart a consumer that sends no statistics.

**Met:** in one fault.

**Test:** `consumer-stands-still-after-a-whole-restart`, `clean-stop-lists-no-brokers`.

**Found by:** a run of all the cases.

**How it showed.** On a busy machine `clean-stop-lists-no-brokers` failed in four of six runs, and in three of six on 0.3.0. No client was told of no brokers, which is the bug that the case was written for.

**The cause** is [the client's deadlock](librdkafka-deadlock.md). The first broker handed its partitions to others, which stopped a few milliseconds later. The consumer asked those where an epoch ended, and then retired their handles.
In two consumers' stacks, the main thread waited in `rd_kafka_toppar_handle_OffsetForLeaderEpoch` for the client's lock, and a broker's thread in `rd_kafka_broker_fail` for the partition's.

**The fix.** The controller gathers hand-overs for 50 ms (`controller/src/inbox.rs`). Brokers that stop together are then taken out in one decision, and none leads in between.

| Deadlocked, of 20 slowed consumers in six restarts | Signals 5 ms apart | 70 ms apart |
|---|--:|--:|
| Before | 10 | not run |
| Waiting as a routine request, for up to 20 ms, which any other decision cuts short. Not kept. | 0, 0, 7 | 8 |
| Now | 0, 0, 0 | 10 |

**Why the rest stays.** A successor can be told to stop just after any wait. The consumers escaped while [stopped brokers were still listed](only-the-last-broker-is-listed.md), but that broke other requests.

**The tests.** `brokers_that_stop_together_do_not_succeed_each_other`, and the case `brokers-that-stop-together-succeed-each-other`, which failed before.

**The cost.** A clean stop takes 50 ms longer. The broker serves meanwhile.

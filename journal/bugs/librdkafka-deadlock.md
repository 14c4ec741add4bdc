# librdkafka-deadlock

**Status:** client's fault. **Kind:** C.

**Feature:** consuming.

**What is left:** A librdkafka consumer can deadlock when a fenced broker leaves Metadata while the consumer is asking it where an epoch ended.

**Met:** in one fault.

**Test:** `librdkafka-deadlock`.

**On Kafka:** In `librdkafka-deadlocks-on-kafka-too` 13 of 20 consumers deadlock.

**Remedy:** Build librdkafka with the fix of its pull request 5714, with which none of 20 deadlocked. Until then, restart a consumer that sends no statistics.

**Found by:** the audit, before the survey of `a6a1108` listed it.

The deadlock is inside that client, and [independent-check](../independent-check.md) tells how it was found. The case brings it about in 14 to 17 consumers of 20, by pausing one of the client's
threads for 2 ms wherever it takes a read lock. Their stacks were those of librdkafka's issue 5476. Without the pause none deadlocked.

**Tried.** The client retires a broker's thread only when Metadata no longer lists that broker, so we went on listing fenced brokers. Then no consumer deadlocked, but only 2 of the 20 had read
anything 15 s after the broker's death, where every consumer that escapes the deadlock has now. Presumably it is the retiring that fails the question to the dead broker, and without it the partition waits for the
client's own time-out. That trades a rare hang for a common one, and was not kept. To list a fenced broker only for a while would have the same wait.

## Why no broker can help

| Broker | Client | Deadlocked, of 20 |
|---|---|--:|
| Kafka 4.4.0, in the case `librdkafka-deadlocks-on-kafka-too` | 2.16.0, as in confluent-kafka 2.16.2 | 13 |
| Shoal | 2.16.0, built from its source | 14 |
| Shoal | The same, with commit `f12bcb741` of its pull request 5714, which was not merged yet | 0 |

Each is one run. That commit changes only the order in which two of the client's threads take two locks.

The dead leader says nothing, so all that another broker decides is whether its Metadata lists that one. If it does, the question waits for the client's time-out. If it does not, the client retires the handle before it reads the new leaders
in the same answer, and the race is on. Listing it in one answer and not in the next would help only a client that got both for all its topics, and a Metadata request does not say what its client has been told by others.

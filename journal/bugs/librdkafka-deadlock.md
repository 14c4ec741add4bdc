# librdkafka-deadlock

**Status:** open, tried. **Kind:** C.

**What is left:** A librdkafka consumer can deadlock when a fenced broker leaves Metadata while the consumer is asking it where an epoch ended. Watch for a consumer that sends no statistics, and restart it. The case `librdkafka-deadlock` is expected to fail.

**Met:** in one fault.

**Found by:** the audit, before the survey of `a6a1108` listed it.

The deadlock is inside that client, and [independent-check](../independent-check.md) tells how it was found. The case brings it about in 14 to 17 consumers of 20, by pausing one of the client's
threads for 2 ms wherever it takes a read lock. Their stacks were those of librdkafka's issue 5476. Without the pause none deadlocked.

**Tried.** The client retires a broker's thread only when Metadata no longer lists that broker, so we went on listing fenced brokers. Then no consumer deadlocked, but only 2 of the 20 had read
anything 15 s after the broker's death, where every consumer that escapes the deadlock has now. Presumably it is the retiring that fails the question to the dead broker, and without it the partition waits for the
client's own time-out. That trades a rare hang for a common one, and was not kept. To list a fenced broker only for a while would have the same wait.

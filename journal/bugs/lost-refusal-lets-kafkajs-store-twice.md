# lost-refusal-lets-kafkajs-store-twice

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the fixes.

**How it showed.** Two sends were confirmed, and the log held three records.

**The cause.** KafkaJS gives a retry a new sequence (`producer/sendMessages.js`), and it then equals a new send of the same record. [The guard against that](concurrent-kafkajs-stores-twice.md) refused such a retry only once, and that refusal could be lost too.

**What was tried.** In 0.4.0 the leader forgot the batch only if the producer wrote again within 10 s of the refusal, over a connection that had carried one. A `requestTimeout` under 10 s defeated that.
It also refused sound records: an application that sent an equal one every 11 s failed ten sends in a row. [The guard has been deleted](../faults-of-clients.md#the-guard-that-was-deleted).

**The fix.** [A send that would take the sequence of a stored batch waits for that one's retry](../overtaking-sends.md), with an error that it retries. [What is left](concurrent-kafkajs-stores-twice.md) takes a change of broker, or a retry that is over 5 s late.

**The tests.** The case of this name, `late-refusal-lets-kafkajs-store-twice`, `late-refusal-lets-a-hasty-kafkajs-store-twice` and `a_send_does_not_take_the_sequence_of_one_that_may_be_repeated_until_that_has_had_time`. On Kafka the sends a and b leave b, b, so a is lost.

# recreated-for-producer

**Status:** fixed. **Kind:** B.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

A running idempotent producer died of OUT_OF_ORDER_SEQUENCE_NUMBER after its topic was deleted and made again, since a producer that a log
does not know must begin at sequence 0.

Kafka takes any first sequence, but then a batch can overtake a refused one. UNKNOWN_PRODUCER_ID was considered and not tried, since it
makes clients take a [new epoch](new-epoch-stores-twice.md). In the first fix, in a topic whose name is among the last thousand to be deleted, an
unknown producer's earliest batch is taken once it has been retried for 2 s with nothing earlier coming (`api/src/data/gaps.rs`). If the
partition has changed its leader the wait is 40 s, since Java's producer may await its first batch from the old leader for 30 s.

`produce::a_producer_that_has_outlived_its_topic_goes_on_in_the_next_from_its_earliest_batch` shows it, and failed without the fix. Such a
producer waits where Kafka's does not, and the image keeps a thousand names. One whose retries are over 3 s apart is never let in, and runs
into its own delivery time-out.

An independent check showed with a hand-made client that a *new* producer can be let in this way too, if its first batch is held up for 2 s
while the second is retried. The first then fails for good, so the application hears of it; Kafka lets that happen at once. The wait now starts
again whenever an earlier batch is offered, even one that is then refused for room. A batch that a quota refuses does not count.

## A rule in place of the waits

A later check showed that the waits were the fault. Sarama spent its three retries in 0.3 s, Java with a back-off of 5 s had no outcome in 50 s, and aiokafka could not write after its first batch was too large.

Both waits are gone. A client retries from the earliest batch that it still owes. So a refused batch that comes again on the same connection, with no earlier one in between, is its earliest, however soon or late it comes. It is taken if the log does not know
the producer, and there is a reason for that: the topic's name may have been used before, or this connection had a batch of that producer refused for good. Once a thousand names have been deleted, any name may have been used.

A hand-made client can retry its second batch before it ever sends its first. The broker gets the same bytes as from a survivor whose first went to the old topic, so no rule can tell them apart. The first is then refused, and never stored behind the second.
A connection notes 1,024 gaps, so a producer with more partitions at one broker needs one more retry for each 1,024.

The case `producer-outlives-its-topic` shows it with librdkafka. The test named above demanded the wait, and was replaced: it now runs with back-offs of 0, 1 and 60 s, has a later batch arrive first, and shows that an earlier one is never stored afterwards.

# recreated-for-producer

**Status:** fixed. **Kind:** B.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

A running idempotent producer died of OUT_OF_ORDER_SEQUENCE_NUMBER after its topic was deleted and made again, since a producer that a log
does not know must begin at sequence 0.

Kafka takes any first sequence, but then a batch can overtake a refused one. UNKNOWN_PRODUCER_ID was considered and not tried, since it
makes clients take a [new epoch](bug-new-epoch-stores-twice.md). Now, in a topic whose name is among the last thousand to be deleted, an
unknown producer's earliest batch is taken once it has been retried for 2 s with nothing earlier coming (`api/src/data/gaps.rs`). If the
partition has changed its leader the wait is 40 s, since Java's producer may await its first batch from the old leader for 30 s.

`produce::a_producer_that_has_outlived_its_topic_goes_on_in_the_next_from_its_earliest_batch` shows it, and failed without the fix. Such a
producer waits where Kafka's does not, and the image keeps a thousand names. One whose retries are over 3 s apart is never let in, and runs
into its own delivery time-out.

An independent check showed with a hand-made client that a *new* producer can be let in this way too, if its first batch is held up for 2 s
while the second is retried. The first then fails for good, so the application hears of it; Kafka lets that happen at once. The wait now starts
again whenever an earlier batch is offered, even one that is then refused for room. A batch that a quota refuses does not count.

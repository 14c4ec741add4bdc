# new-epoch-stores-twice

**Status:** open, no time. **Kind:** B.

**Feature:** producing. **Title:** A batch that is sent again in a new epoch is stored twice.

**What is left:** A client that takes a new epoch, as after a delivery time-out, can store unacknowledged records twice. Make the delivery time-out longer than any outage, or set librdkafka's `message.timeout.ms=0`.

**Met:** in rare faults.

**Test:** `stored-again-in-a-new-epoch`, `stored-again-in-spite-of-the-gapless-guarantee`.

**On Kafka:** `stored-again-in-a-new-epoch` stores the record twice there too. `stored-once-without-a-delivery-time-out` shows the remedy on both. We used to advise librdkafka's gapless guarantee, which helps on neither.

**Two histories:** A batch's answer is lost, and the client sends it again in a new epoch. Or the answer arrives, the client takes a new epoch for another reason, and the application sends an equal record. The bytes are the same, and the second must be stored.

**Found by:** the survey of `a6a1108`, among the limits that the documents admitted.

When one of its records times out, a client takes a new epoch, and sends what is unacknowledged again from sequence 0. Some of that may be
in the log.

**Two histories that no broker can tell apart.** In the first, batch X is stored in epoch 0, its answer is lost, and the client sends X again in epoch 1. In the second, the
answer arrives, the client takes epoch 1 because of another partition, and the application sends the same record again on purpose, with the
same timestamp. The broker gets the same bytes in both, and cannot tell whether its answer was read. The first run needs the batch dropped,
and the second needs it stored. Dropping it would lose an acknowledged write, which is worse. Refusing it would fail a sound write, and
would miss a client that cuts its batches anew.

What a broker can do is never to cause a new epoch. A gap is retriable at first, and that is now [timed for each gap](young-gap.md),
which closes a way in which it still did.

**The client is at fault.** Its id, epoch and sequence are all that marks a batch as a retry, and it changes two of them while it does not know the batch's outcome. [Comparing records](other-contents-pass-for-a-retry.md) cannot help, since they are equal in both histories.

A test was expected to fail on the first history. It became `produce::the_same_records_in_a_new_epoch_are_a_new_write`, which sends the same bytes, and demands what the second needs.

**Why it is open again.** 0.5.0 called this a limit. An independent check of 0.5.0 found that no attempt shows it: where two histories look the same, a broker can still refuse, wait or keep the data. Refuse a new epoch's first batch if it equals one of the last five, timestamps included. What a broker does today is held by `the_same_records_in_a_new_epoch_are_a_new_write`.

# new-epoch-stores-twice

**Status:** no fix possible. **Kind:** B.

**What is left:** A client that takes a new epoch, as after a delivery time-out, can store unacknowledged records twice. Make the delivery time-out longer than any outage, or set librdkafka's `enable.gapless.guarantee`. `produce::a_batch_that_is_sent_again_in_a_new_epoch_is_stored_once` shows it, and is expected to fail.

**Found by:** the survey of `a6a1108`, among the limits that the documents admitted.

When one of its records times out, a client takes a new epoch, and sends what is unacknowledged again from sequence 0. Some of that may be
in the log.

Take two runs. In the first, batch X is stored in epoch 0, its answer is lost, and the client sends X again in epoch 1. In the second, the
answer arrives, the client takes epoch 1 because of another partition, and the application sends the same record again on purpose, with the
same timestamp. The broker gets the same bytes in both, and cannot tell whether its answer was read. The first run needs the batch dropped,
and the second needs it stored. Dropping it would lose an acknowledged write, which is worse. Refusing it would fail a sound write, and
would miss a client that cuts its batches anew.

What a broker can do is never to cause a new epoch. A gap is retriable at first, and that is now [timed for each gap](bug-young-gap.md),
which closes a way in which it still did.

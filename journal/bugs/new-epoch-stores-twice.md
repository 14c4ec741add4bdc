# new-epoch-stores-twice

**Status:** fixed. **Kind:** B.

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

**The fix.** To drop the batch would be wrong, but it can be refused. A new epoch's first batch gets UNKNOWN_SERVER_ERROR if its first record has the key, value and timestamp of one in the last epoch's remembered batches. That also covers a client that cuts its batches anew.
The first form [compared too much](new-epoch-stands-still-for-its-comparisons.md), and [held for only ten epochs](eleventh-epoch-stores-twice.md).

**The tests.** Both cases failed before. `a_new_epoch_that_begins_with_a_record_of_the_last_is_refused_and_an_equal_one_of_another_time_is_stored` replaces the test that demanded the second copy.

**The cost.** The application is told that records have failed which are stored, and so do new ones in the same batch. With the gapless guarantee that is fatal. An equal record of the same millisecond fails too.
A batch that compaction has taken, or that is too large to compare, is not recognised. Nor is one in a topic with LogAppendTime, if its producer's clock is ahead of the brokers'.

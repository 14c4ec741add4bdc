# abort-of-a-committed-transaction-succeeds

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.4.0.

**How it showed.** A coordinator crashed amid a commit, and its name did not resolve for 1.5 s, as a pod's does not. librdkafka failed the commit with `_RESOLVE` and demanded an abort, which succeeded although the commit had taken effect.
The application did the work again. Of 17 aborts that succeeded in 14 crashes, 15 were of committed transactions. Release 0.3.0 refused them.

**The cause.** [An earlier fix](abort-after-a-lost-request-ends-librdkafka.md) forgave every abort of librdkafka that found no open transaction. It assumed that this client never aborts while a commit is in doubt, but it does so after any error of EndTxn that it does not expect.

**The fix.** The coordinator refuses an abort if the producer's last transaction was committed.

**The tests.** The case of this name, and `an_abort_of_nothing_succeeds_unless_it_may_mean_a_committed_transaction`.

**The cost.** [A sound abort after a commit is refused too](abort-after-a-commit-ends-librdkafka.md), as on Kafka.

# short-retention-is-held-behind-a-read

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.4.0.

**How it showed.** Two calls of librdkafka timed out at a proxy: a read, and a change to a short retention. A week was then confirmed, and 100 records were written. The proxy passed the two on, 2 s apart, and all 100 records expired. Kafka loses them even without a proxy.

**The cause.** A broker refused such a change only if it was [overtaken during a silence](timed-out-retention-of-librdkafka-undoes-a-later-one.md) of its connection. The held read ended that silence.

**The fix.** [It is refused if another connection has decided its subject since its own opened](../fence-by-opening.md).

**The tests.** The case of this name, and `a_change_that_destroys_is_refused_over_any_connection_that_is_older_than_the_decision`.

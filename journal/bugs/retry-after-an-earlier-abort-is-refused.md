# retry-after-an-earlier-abort-is-refused

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of the fixes after 0.3.0.

**How it showed.** A connection was reset with two batches in flight, in the transaction after an abort. The commit failed with UNKNOWN_PRODUCER_ID, or Java 3.9 retried until its time-out.

**The cause.** [An earlier fix](redone-write-lets-an-aborted-one-in.md) refused each such retry but the last, since the producer might not send the rest.

**The fix.** Such a retry waits up to 1.5 s for the last one, and is refused only if that does not come (`api/src/data/transactions/doubted.rs`).
Java retries one batch at a time. But it takes a new epoch whenever it aborts with a write in doubt, so its retries are not doubted.

**The tests.** The case of this name, its two siblings for Java 3, and `reuse::both_are_retries_if_both_come_again_or_their_client_is_javas`.
The two tests of the earlier fixes now wait for the refusal, and demand that no other answer comes first.

**The cost.** Any other client that has several batches in flight, and then retries them singly, must still abort there.

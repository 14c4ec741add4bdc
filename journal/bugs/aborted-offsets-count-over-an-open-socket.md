# aborted-offsets-count-over-an-open-socket

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the fixes after 0.3.0.

**How it showed.** In `aborted-offsets-count-over-an-open-socket` the offsets of KafkaJS time out, and it aborts. They arrive in its next transaction, and count.

**The cause.** After an abort [the broker only probed KafkaJS](late-offsets-join-the-next-transaction.md). But that client keeps its socket open when a request times out.

**The fix.** Its offsets are first refused whenever they are in doubt: after an abort, at a new coordinator, and as a connection's first request. Nobody repeats a request that was given up.
More may be stuck behind that one, so the refusal also holds for what was sent ahead of its answer, and for 200 ms. KafkaJS repeats after 240 ms or more.

**The tests.** The case, and `crates/api/tests/api/transaction_coordinator/late.rs`.

**The cost.** KafkaJS waits about 300 ms for those offsets.

**What failed.** The plan was COORDINATOR_LOAD_IN_PROGRESS, which `sendOffsets` lists as one to retry. But KafkaJS calls that code GROUP_LOAD_IN_PROGRESS, so the list never matches. It retries only UNKNOWN_TOPIC_OR_PARTITION,
and now gets that wherever others get the first.

**What it does not cover.** A second request that was given up, if a further loss delays it by over 200 ms more than the first.

# kafkajs-cannot-commit-at-a-new-coordinator

**Status:** open, no time. **Kind:** E.

**What is left:** KafkaJS cannot commit a transaction whose coordinator has moved, as in a rolling restart.

**Met:** in one fault.

**Test:** `kafkajs-cannot-commit-at-a-new-coordinator`.

**Found by:** an independent check of 0.3.0.

- `kafkajs-cannot-commit-at-a-new-coordinator`: X7. KafkaJS has a transaction open while its coordinator is stopped cleanly. It writes on, and commits 5 s later. On 0.3.0 it says: "its commit fails with `KafkaJSConnectionClosedError: Closed connection`"

**Cause.** `Shard::resume` and `check_connection` (`transactions/src/shard.rs`) close any connection that is older than the coordinator's term. KafkaJS uses the one that it already has to that broker.

**Fix.** Probe such a connection, as `api/src/fence.rs` does, and close it only if the probe fails.

**Also, not tried.** `Hosted::restore` does the same to TxnOffsetCommit, even if no transaction was open at the move. KafkaJS does not repeat that after a close either.

No fix has been tried.

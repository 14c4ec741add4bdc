# abort-after-a-lost-request-ends-librdkafka

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of 0.3.0, and again in the runs for [the table of batches](../batch-table.md).

**How it showed.** A producer of librdkafka that aborted while brokers were killed often ended with a fatal INVALID_TXN_STATE.

**The cause.** It sends EndTxn once it has sent an AddPartitionsToTxn, even if that died with the coordinator. The next coordinator has no transaction open, and refused. Kafka was not run, but its rule for the explicit flow is the one that Shoal had followed.

**The fix.** An abort of nothing succeeds, if the client is librdkafka, its producer is not fenced, and [its last transaction was not committed](abort-of-a-committed-transaction-succeeds.md). Other clients still get the error.

**The tests.** The case of this name, which fails on 0.3.0.

**The rest** is [a limit](abort-after-a-commit-ends-librdkafka.md).

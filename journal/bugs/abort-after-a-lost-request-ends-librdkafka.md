# abort-after-a-lost-request-ends-librdkafka

**Status:** open, not reproduced. **Kind:** C.

**What is left:** A producer of librdkafka that aborts while brokers are killed often ends with a fatal INVALID_TXN_STATE, and must be started anew.

**Met:** in one fault.

**Found by:** an independent check of 0.3.0, and again in the runs for [the table of batches](../batch-table.md).

It probably aborts a transaction whose AddPartitionsToTxn was lost, so the coordinator has none open. That was not traced, and Kafka was not compared.

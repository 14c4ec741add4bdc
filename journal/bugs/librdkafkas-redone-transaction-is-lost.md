# librdkafkas-redone-transaction-is-lost

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.3.0.

**How it showed.** A batch was stored, its client did not learn that, and the application aborted and wrote the same records again. The write and the commit were confirmed, and no committed reader got them.
Stock librdkafka lost 7 of 99,736 commits to `kill -9`. KafkaJS needed only a record that was too large, for another partition of the request.

**The cause.** Both clients keep their epoch through such an abort, and use the sequence again. The leader called the batch a retry without asking whether a marker lay behind its original.

**The fix.** By [the table of batches](../batch-table.md), a transactional batch is a retry only of a batch of the open transaction. Any other with a used sequence gets UNKNOWN_PRODUCER_ID, on which librdkafka aborts and takes a new epoch.
KafkaJS never takes one. So a sequence is free again on the connection over which its request failed for good, once the producer has aborted.

**The tests.** `markers/reuse.rs` among the API's tests, and the seeds, whose producers now wind their sequences back. The case of this name and `work-redone-after-an-abort-is-lost` accepted a commit that fails. They now demand that the work lands once.

**The cost.** Librdkafka's application must abort and redo once more. So must one of KafkaJS that goes on with other records in a transaction of which a `send()` has failed.

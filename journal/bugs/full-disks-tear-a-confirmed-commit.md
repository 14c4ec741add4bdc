# full-disks-tear-a-confirmed-commit

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.5.0.

**How it showed.** Every disk filled behind an open transaction. Retention was shortened, as the runbook says, and put back. The transaction then committed with no error, and readers got the credit without the debit.

**The cause.** `Leader::handle_retention` stopped sparing the transaction, and told no coordinator.

**The fix.** The leader goes on sparing it, and asks the coordinator to let it time out now (`About::Obstructs`). That is recorded in the disks' margin. The records go once a marker shows a decision, even if the marker finds no room, and whether it commits or aborts.

**The tests.** `a_retention_that_is_shortened_on_full_disks_passes_a_transaction_only_once_that_is_decided`, and the case `full-disks-tear-a-confirmed-commit`. That demanded that the commit succeeds with both records. It now also takes a commit that fails with neither.

**The cost.** The producer is fenced, and room comes up to 4 s later. If the coordinator has no margin left, [shortening frees nothing](full-cluster-cannot-end-a-transaction.md) behind that transaction, where it used to.

**What was not built.** Keeping the transaction's batches while all round them go. That takes a pass on every replica, and so room.

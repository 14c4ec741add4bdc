# output-after-a-transactions-offsets-is-lost

**Status:** fixed. **Kind:** A.

**Found by:** an independent test of [the cuts](../mirror-cuts.md), before their release.

**How it showed.** A group that had moved to a standby sent its offsets to a transaction there, wrote its output to the source, and committed. The output lagged and the site was lost. The promotion ended with 0, with none of 100 invoices, and the group redid no order.

**The cause.** A transaction's offsets waited for a cut when they were sent, and not again when it committed.

**The fix.** The group's coordinator names the group and the mirrored topics when it asks for its permit, and the transaction's record keeps them. EndTxn then waits for a cut as a commit does.
If one of those topics has been promoted by force meanwhile, the producer is told that it is fenced. Without that, its retry would go in as soon as the topic was no longer mirrored.

**What was turned down.** Making every transaction with any offsets wait would stop a standby's own applications whenever its mirror does. Holding the marker at the group's coordinator would confirm a transaction whose offsets could still be dropped.

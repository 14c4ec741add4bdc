# output-after-a-transactions-offsets-is-lost

**Status:** open, no time. **Kind:** A.

**What is left:** If a group that has moved to a standby sends its offsets to a transaction there, and only then writes its output to the source, a forced promotion can have those offsets without that output. Flush the output first.

**Met:** in rare faults.

**Test:** `output-after-a-transactions-offsets-is-lost`.

**Found by:** an independent test of [the cuts](../mirror-cuts.md), before their release.

**How it showed.** The output lagged and the site was lost. The promotion ended with 0, with none of 100 invoices, and the group redid no order.

**The cause.** A transaction's offsets wait for a cut when they are sent, and not again when it commits.

**A fix to try:** Let EndTxn wait for a cut if the transaction has offsets of a mirrored topic.

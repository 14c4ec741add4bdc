# full-cluster-cannot-end-a-transaction

**Status:** open, no time. **Kind:** C.

**What is left:** If every disk fills with records that lie behind one open transaction, nothing expires until an operator shortens retention or deletes records. That transaction may then commit without its first records.

**Met:** in overload.

**Test:** `retention_passes_a_transaction_that_has_timed_out_although_every_disk_is_full`.

**Found by:** reading, while mending [open-transaction-keeps-a-full-cluster-full](open-transaction-keeps-a-full-cluster-full.md).

A leader that is elected just after the retention was shortened does not know of that either.

**A fix to try:** Let decisions and markers use a full disk's margin, on followers too.

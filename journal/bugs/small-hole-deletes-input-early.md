# small-hole-deletes-input-early

**Status:** fixed. **Kind:** A.

**Found by:** reasoning, while [its sibling](standby-still-deletes-input-whose-output-it-lacks.md) was fixed.

**How it showed.** With two open transactions and a hole of one offset, a standby kept none of 100 orders, and had none of their invoices. With a hole of two offsets it kept the orders.

**The cause.** Any of those transactions may have ended in the hole, which had no room for an abort of each. If their records stayed, a later marker could commit what the source has aborted. So the standby deleted them at once, and all before them.

**The fix.** [One marker aborts them all](../holes-and-gaps.md#one-marker-for-a-hole), and the input goes only with a cut.

**What failed.** 0.4.0 gave the room to the transactions that needed it most. If two producers both wrote on and committed behind a hole of one offset, nothing told whose abort it had held.

**The tests.** `small-hole-before-commits-deletes-input-early` failed before. The case and `small-hole-gets-the-abort-that-it-held` still hold. `one_marker_aborts_every_open_transaction_through_all_of_those` tries the marker with truncation, power cuts, new replicas and compaction.

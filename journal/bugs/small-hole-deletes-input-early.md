# small-hole-deletes-input-early

**Status:** open, tried. **Kind:** A.

**What is left:** If a deletion passes a standby's end by fewer offsets than it has open transactions in that partition, and those commit before the mirror looks, the standby deletes that input at once, though it may lack the output.

**Met:** in rare faults.

**Test:** `small-hole-before-commits-deletes-input-early`.

**Found by:** reasoning, while [its sibling](standby-still-deletes-input-whose-output-it-lacks.md) was fixed.

**How it showed.** With two open transactions and a hole of one offset, a standby kept none of 100 orders, and had none of their invoices. It also wrote nothing behind the hole until the invoices could be read. With a hole of two offsets it kept the orders.

**Cause:** Any of those transactions may have ended in the hole, which has no room for an abort of each. If their records stayed, a later marker could commit what the source has aborted. From cluster version 11 on, a forced promotion names the topic and ends with 1.

**What was fixed.** A transaction needs no room if the source still has it open from before the hole, or if its producer's next marker is at hand and aborts. The others get the hole's offsets first. `small-hole-deletes-input-early` failed before, and `small-hole-gets-the-abort-that-it-held` shows that the right one is aborted.

**Why that is not all.** If two producers both write on and commit behind a hole of one offset, that offset was a record or an abort of either. The source no longer tells which, and one abort cannot cover both.
To stop there would hold up every transaction at the standby until an operator acts, after no more than a restart of the mirror. That was not built.

# small-hole-deletes-input-early

**Status:** open, no time. **Kind:** A.

**What is left:** If a deletion passes a standby's end by fewer offsets than it has open transactions in that partition, the standby deletes that input at once, though it may lack the output.

**Met:** in rare faults.

**Test:** `small-hole-deletes-input-early`.

**Found by:** reasoning, while [its sibling](standby-still-deletes-input-whose-output-it-lacks.md) was fixed.

**How it showed.** With two open transactions and a hole of one offset, a standby kept none of 100 orders, and had none of their invoices. It also wrote nothing behind the hole until the invoices could be read. With a hole of two offsets it kept the orders.

**Cause:** Any of those transactions may have ended in the hole, which has no room for an abort of each. If their records stayed, a later marker could commit what the source has aborted. From cluster version 11 on, a forced promotion names the topic and ends with 1.

**A fix to try:** Ask the source which of them are still open from before the hole, and abort only the others.

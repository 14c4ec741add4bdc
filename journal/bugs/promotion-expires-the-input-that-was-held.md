# promotion-expires-the-input-that-was-held

**Status:** open, no time. **Kind:** A.

**What is left:** Input that a standby has held beyond its retention expires soon after a forced promotion, before a group can do that work again.

**Met:** in rare faults.

**Test:** `promotion-expires-the-input-that-was-held`.

**Found by:** an independent check of the fixes.

**How it showed.** The standby held 100 expired orders, since it lacked their invoices. 15 s after the promotion they were gone.

**The cause.** The promotion turns retention on, and held records are overdue at once.

# standby-compacts-input-whose-output-it-lacks

**Status:** open, no time. **Kind:** A.

**What is left:** A standby can compact away input whose output it still lacks, so a group cannot do that work again after a forced promotion.

**Met:** in rare faults.

**Test:** `standby-compacts-input-whose-output-it-lacks`.

**Found by:** an independent check of the fixes.

**How it showed.** The tombstones of 100 orders arrived while their invoices lagged. The group was taken back to 0, and found no order.

**The cause.** A copy compacts up to its own end, whatever the other partitions lack.

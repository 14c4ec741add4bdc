# forced-tier-tells-a-wrong-end-of-the-sources-epoch

**Status:** open, not reproduced. **Kind:** B.

**What is left:** A promoted, tiered partition that has lost every disk tells too high an end for its source's epochs, so a consumer that was ahead is not told.

**Met:** in rare faults.

**Found by:** the simulator.

Its forced leader is blank, and has no history. The seeds excuse this for such a partition, and no script shows it yet.

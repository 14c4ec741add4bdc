# given-up-transaction-state

**Status:** open, not reproduced. **Kind:** B.

**What is left:** After records of `__transaction_state` are given up, transactions can end in part.

**Met:** in rare faults.

**Found by:** an independent check of 0.3.0. It read the journal and the code, and no test shows this yet.

**Cause:** After records of `__transaction_state` are given up, transactions end in part, and their ids may be refused for good. A mirror's gap may leave readers held up. X5.

**A fix to try:** Ask the partitions for a commit marker before aborting.

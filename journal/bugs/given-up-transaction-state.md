# given-up-transaction-state

**Status:** open, no time. **Kind:** B.

**What is left:** After records of `__transaction_state` are given up, transactions can end in part.

**Met:** in rare faults.

**Test:** `given-up-transaction-state`.

**Found by:** an independent check of 0.3.0. It read the journal and the code.

**Cause:** After records of `__transaction_state` are given up, transactions end in part, and their ids may be refused for good. A mirror's gap may leave readers held up. X5.

**A fix to try:** Ask the partitions for a commit marker before aborting.

**How it showed.** A broker with one of a transaction's two partitions was away during the commit. Its copy of `__transaction_state` was then forced to lead, and the other two were wiped. Only one of the two records could be read as committed. Both can if those disks return. `unclean.record.skip.enable` is no way to this, since `topic set` is refused for that topic.

# take-over-commits-an-unfinished-transaction

**Status:** open, not reproduced. **Kind:** B.

**Feature:** transactions. **Title:** A take-over can commit a record of a transaction that never ended.

**What is left:** If two of three brokers are lost for good, and the survivor was cut off as a partition's old leader, a record that it took then can be committed with its producer's previous transaction. Check that partition's last records after a take-over.

**Met:** in rare faults.

**Found by:** seed 1559 of the simulator at `967bd31c5`. It has not been shown on real processes.

**How it showed.** A committed reader got a record of a transaction whose write had timed out, and which nobody had asked to commit. It breaks X2.

**The cause,** as far as the trace shows. The deposed leader had the previous transaction open, since its marker went to the new leader. The next transaction's write needed no permit there, and joined it. After the take-over that commit ended both.
[The fix for forced leaders](forced-leader-commits-an-aborted-record.md) remembers only aborts, and needs a coordinator that has lost nothing.

**The check sees it only by chance.** It waives this after lost records, and had passed the same record a moment before. Then the producer began that work again, and the check took the record for the new transaction's.
Keeping such a record with its original made the seed pass. A second reader found that weaker, since it excuses a redone copy too, so it was taken back. Later commits deal that seed other dice, and it has no script yet.

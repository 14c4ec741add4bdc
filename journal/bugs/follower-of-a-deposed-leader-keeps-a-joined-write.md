# follower-of-a-deposed-leader-keeps-a-joined-write

**Status:** open, not reproduced. **Kind:** B.

**Feature:** transactions. **Title:** With four replicas, a take-over can commit a record of a transaction that never ended.

**What is left:** If a partition of four or more replicas had its old leader and a follower cut off together, and that follower leads after a take-over, a record that they took then can be committed with its producer's previous transaction. Check that partition's last records.

**Met:** in rare faults.

**Found by:** reading, as the rest of [take-over-commits-an-unfinished-transaction](take-over-commits-an-unfinished-transaction.md). With three replicas the third could not have stored the marker alone.

**What failed.** At first such a follower cut its log too. But its high watermark lags its leader's. With four replicas that all survived, an independent check saw a take-over set committed records aside in three runs of six. That is likelier than the bug, so it was taken out.

**A fix to try.** Cut only once no other replica can be heard, and no further back than the highest high watermark of those that are.

It breaks X2.

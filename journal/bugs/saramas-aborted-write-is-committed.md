# saramas-aborted-write-is-committed

**Status:** open, no time. **Kind:** B.

**Feature:** transactions. **Title:** An aborted write is committed with the next transaction.

**What is left:** If Sarama or kafka-python aborts behind a cut link, its write can arrive in its next transaction, and be committed. Make a new producer after such an abort.

**Met:** in one fault.

**Test:** `saramas-aborted-write-is-committed`, `kafka-pythons-aborted-write-is-committed`, `raw-late-write-joins-the-next-transaction`.

**Found by:** an independent check of 0.5.0.

**How it showed.** The link returned amid the next transaction, the kernel sent the old write again, and readers got the aborted record. It breaks X2, N8, X6.

**The cause,** by reading. Both clients keep their epoch and go on to the next sequence. `State::verify` only asks whether some transaction is open.

**A fix to try.** After an abort, refuse that producer's writes on connections that were opened before it.

# forced-leader-commits-an-aborted-record

**Status:** open, no time. **Kind:** B.

**Feature:** transactions. **Title:** A forced leader commits an aborted record.

**What is left:** If a forced leader has a transaction's records but not its abort, the producer's next commit commits them.

**Met:** in rare faults.

**Test:** `forced-leader-commits-an-aborted-record`.

**Found by:** an independent check of 0.5.0.

**How it showed.** The other partition showed the abort. The command had warned only of lost writes. It breaks X2, P73.

**The cause,** by reading. `markers::append_lacking` lets any later marker close what is open.

**A fix to try.** First settle whatever was open at an override's epoch. But a log knows only the number of its producer's last marker, so to abort all that is older than the override would also drop a confirmed commit whose records are all there.
The coordinator could keep the number of the producer's last abort, and send it with markers and permits. Only what may be that old need then be aborted.

# busy-standby-has-whole-transactions

**Status:** fixed. **Kind:** E.

**Found by:** that case, which failed in 4 of 9 runs.

**How it showed.** Six seconds after a forced promotion, a reader got only a part of a committed transaction. It was always after a broker of the standby had restarted, and 20 s later all were whole.

**The cause.** The rest lay behind a transaction that the source had left open. A leader aborted those at its second review, up to 4 s after its election. By reading, a lead that went back to the restarted broker began that wait again.

**The fix.** The new leader of a promoted topic asks about open transactions at its first review.

**The tests.** The case, unchanged, which then held in 10 of 10 runs.

**The cost.** One more question for each transaction that is open in a promoted topic when its leader changes.

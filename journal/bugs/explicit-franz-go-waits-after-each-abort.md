# explicit-franz-go-waits-after-each-abort

**Status:** open, no time. **Kind:** C.

**Feature:** transactions. **Title:** franz-go in the explicit flow waits 5 s after each abort.

**What is left:** With no fault, franz-go that is held to the explicit flow takes up to 5 s for its first write after an abort. Committed readers may wait with it. Let it use the implicit flow.

**Met:** in one fault.

**Test:** `explicit-franz-go-waits-after-each-abort`.

**Found by:** an independent check of the fixes to transactions and the store.

**How it showed.** A transaction of one record took 5.0 s after an abort. A producer that aborted every third transaction ended 14 where it had ended 75. Release 0.5.0 does not have this.

**The cause.** Its first write after an abort is [refused once](../repeats-as-proof.md). franz-go retries a refused batch only after it has asked for metadata, which it does at most every 5 s.

**A fix to try.** Spare a client that takes a new epoch when it gives a write up, if franz-go is shown to do so.

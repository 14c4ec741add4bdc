# last-records-are-counted-from-an-open-transaction

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the fixes after 0.3.0.

**How it showed.** In `last-records-are-counted-from-an-open-transaction`, `group seek billing t -2` said "2 before its end", and left a lag of 10,004. No release had this bug.

**The cause.** The count went back from the oldest open transaction, since a committed fetch shows nothing later.

**The fix.** `group seek` and `consume --follow` count the later records with an uncommitted fetch, since their readers will wait for those. A plain `consume` and the dashboard show the last that can be read now, and name the transaction. A refusal would have barred the command from any topic with a busy transactional producer.

**The tests.** The case.

**The cost.** Records that follow the start of an open transaction count even if they are aborted, so the reader may get fewer than N.

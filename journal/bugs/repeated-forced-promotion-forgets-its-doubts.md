# repeated-forced-promotion-forgets-its-doubts

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the fixes.

**How it showed.** `promote --force` was killed just after it had promoted. Run again, it ended with 0, although half a transaction was there.

**The cause.** It told the doubts and flaws only of topics that were not promoted when it began.

**The fix.** It tells those of every chosen topic that a forced promotion has sealed.

**The tests.** The case, and `forced-promotion-tells-its-doubts-each-time`, which needs no race.

**The cost.** A later forced promotion that chooses such a topic also ends with 1.

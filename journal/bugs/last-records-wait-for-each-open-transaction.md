# last-records-wait-for-each-open-transaction

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of the fixes after 0.3.0.

**How it showed.** In `last-records-wait-for-each-open-transaction`, `consume --from -1` took 32 s on 1,000 partitions with an open transaction each. No release had this bug.

**The cause.** A fetch at an open transaction waited 500 ms for records, 16 partitions at a time.

**The fix.** Only a repeated fetch at the same offset waits.

**The tests.** The case.

# commit-after-a-transaction-is-confirmed-and-dropped

**Status:** fixed. **Kind:** A.

**Found by:** a second independent check of 0.3.0.

**How it showed.** In `commit-after-a-transaction-is-confirmed-and-dropped`, with no fault, librdkafka commits offsets in a transaction, and then the next one plainly. The group kept the older offset after 3 of 49 confirmed commits.

**The cause.** EndTxn is answered before its marker reaches the group. The plain commit waited for its probe, and the marker arrived meanwhile. The offset was dated by the marker, and so seemed to have overtaken the plain commit.

**The fix.** An offset keeps the fence that it got when it became pending. So all commits count in the order of their arrival, whenever they take effect.
That made a rule needless by which some plain commits left earlier pending offsets alone.

**The tests.** The case, and `crates/api/tests/api/transaction_coordinator/late.rs`.

**The cost.** None. A plain commit that goes on from pending offsets no longer waits 500 ms.

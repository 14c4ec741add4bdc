# transactional-offsets-are-not-compacted-for-a-day

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of 0.3.0.

**How it showed.** In `transactional-offsets-are-not-compacted-for-a-day` a group commits its 1,000 offsets in 6,000 transactions. They took 222 MB, and a new coordinator loaded them for 2.5 s.

**The cause.** The key of a pending offset held its transaction's number. So each left a tombstone, and those stay for a day.

**The fix.** The key holds the lowest slot that the producer has free for that partition, and the value holds the number.
A shorter life for tombstones was not taken: a coordinator that is slow to load could read a value, and then miss its tombstone.

**The tests.** The case, and `crates/api/tests/api/transaction_coordinator/failovers.rs`.

**The cost.** The value has a new last field, so this takes cluster version 11. Each producer id still leaves a tombstone for each offset.

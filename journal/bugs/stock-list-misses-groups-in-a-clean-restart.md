# stock-list-misses-groups-in-a-clean-restart

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.3.0.

**How it showed.** In `stock-list-misses-groups-in-a-clean-restart` librdkafka listed 66 of 200 groups during a clean restart, with no error.

**The cause.** A client adds up the brokers' lists. A shard's new leader may answer before it has the shard, and the old one after.

**The fix.** A broker answers ListGroups and ListTransactions with NOT_COORDINATOR for 2 s after it has lost a shard or has started without some, and while any shard has no leader.
COORDINATOR_LOAD_IN_PROGRESS would not do: Java asks only that broker again, and keeps the other answers. Shoal's own tools [can tell a gap](groups-vanish-while-moving.md), and are answered as before.

**The tests.** The case, and `crates/api/tests/api/transaction_coordinator/failovers.rs`.

**The cost.** A stock client's list has an error at those times. The protocol cannot help a client that takes longer to ask all brokers, or does not know them all.

**Since then** Java [gets a whole list](lists-fail-in-a-clean-restart.md) in place of that error.

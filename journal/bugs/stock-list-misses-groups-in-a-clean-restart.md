# stock-list-misses-groups-in-a-clean-restart

**Status:** open, no time. **Kind:** B.

**What is left:** While coordinators move, a stock client's list of groups or transactions can lack many, with no error.

**Met:** in one fault.

**Test:** `stock-list-misses-groups-in-a-clean-restart`.

**Found by:** an independent check of 0.3.0.

- `stock-list-misses-groups-in-a-clean-restart`: P16. librdkafka lists 200 groups again and again, while each broker is stopped cleanly and started. On 0.3.0 it says: "list 717 has 155 of the 200 groups, and no error"

**Cause, and a fix to try:** `api/src/groups/list_groups.rs`. Give a retriable error just after a shard has left. ListTransactions is alike.

No fix has been tried.

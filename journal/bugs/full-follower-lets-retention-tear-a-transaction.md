# full-follower-lets-retention-tear-a-transaction

**Status:** open, no time. **Kind:** A.

**What is left:** If a replica's disk is full, retention can delete the first records of an open transaction, which may still commit.

**Met:** in rare faults.

**Test:** `full-follower-lets-retention-tear-a-transaction`.

**Found by:** an independent check of 0.3.0.

- `full-follower-lets-retention-tear-a-transaction`: X1. One follower's disk is full while a transaction is open for longer than retention.ms. It must be whole, or fail. On 0.3.0 it says: "the commit is confirmed, and its first record was deleted while it was open"

**Cause, and a fix to try:** `handle_expired` in `replication/src/leader/mod.rs`. Abort first.

No fix has been tried.

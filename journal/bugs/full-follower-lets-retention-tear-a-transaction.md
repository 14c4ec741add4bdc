# full-follower-lets-retention-tear-a-transaction

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.3.0.

**How it showed.** In `full-follower-lets-retention-tear-a-transaction` one follower was full while a transaction outlasted `retention.ms`. Its first record was deleted, and its commit was then confirmed.

**The cause.** Retention did not wait for transactions while any replica was full, since a marker may need the room that it makes.

**The fix.** `Log::spared_from` is the one limit for local retention, for that of tiered topics, and for a full follower's skipping of an uncommitted tail, which had none. It passes an open transaction only once the leader has been told to abort it, even if the marker has found no room.

**The tests.** The case, and the script `on_full_disks_retention_waits_until_the_transaction_is_aborted_but_not_for_its_marker`. The seeds no longer excuse a full disk.

**The cost.** Full disks keep what lies behind an open transaction until it times out. If it commits and its marker finds no room, only earlier records expire until there is some.

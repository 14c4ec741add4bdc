# never-catches-up

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of the core.

**How it showed.** Three brokers with 60 ms between them took 18,000 small batches a second, with all copies in sync. One was restarted, and 90 s later none of its 60 copies was back in sync. Syncs of 40 ms did the same on loopback.

**The cause.** A follower that is behind gets one round for each round trip and sync. A round had at most 1 MB, in which each batch counts for 3 KB more, so it held about 340 small batches. Any load above that outran the rounds.

**The fix.** A round now also carries as much as has been appended to the link's lagging partitions since the last one (`replication/src/link/backlog.rs`). So each gains its old size on the backlog, whatever the load.
It makes up for at most 250 ms of writes and 15 MB. A follower whose rounds take longer is short of bandwidth or disk, or is too far away to be taken back, and larger rounds would only hold up the live writes behind them.

**The tests.** `replicas::a_follower_catches_up_under_a_load_that_outruns_rounds_of_a_fixed_size` was seen to fail without the fix. The case is `never-catches-up`.

That left [a partition whose records are on disk](busy-partition-never-catches-up.md) as it was. [A window and a pace](../catching-up.md) have since replaced this fix and its cost.

**The cost.** While a follower catches up under load, a live write on the same link may queue behind a larger round. We did not measure that. The backlog itself still shrinks by only one old round at a time, and a load of over
about 5,000 batches for each round trip and sync on one link still outruns it.

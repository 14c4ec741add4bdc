# restarted-lone-leader-hides-more

**Status:** open, no time. **Kind:** E.

**What is left:** A leader that is alone after a restart, as after `shoal force-leader`, hides about the last second of acknowledged records, and gives no latest offset, until a second replica has them. Nothing is lost. `replicas::a_replica_that_leads_alone_after_a_restart_serves_the_last_write` is expected to fail.

The high watermark reaches the disk after the acknowledgement, with the next write or about a second later. A lone leader that has restarted cannot tell the records since then from ones that only it holds,
so it waits, [as a lone follower does](bug-lone-replica-hides-the-tail.md).

The cure is to sync the high watermark before each acknowledgement, which is a second sync for every write. We did not try it.

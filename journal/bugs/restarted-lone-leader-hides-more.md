# restarted-lone-leader-hides-more

**Status:** fixed. **Kind:** E.

**Found by:** the survey of `a6a1108`, among the limits that the documents admitted.

A leader that was alone after a restart, as after `shoal force-leader`, hid about the last second of acknowledged records. The high watermark reached its disk with the next write, or about a second later.

It is now [synced on every in-sync replica before the acknowledgement](lone-replica-hides-the-tail.md), where the cost is recorded too.
`replicas::a_replica_that_leads_alone_after_a_restart_serves_the_last_write` was expected to fail, and did until this fix.

If such a leader also holds records that nobody acknowledged, it serves all before them, and refuses its latest offset with a retriable error until a second replica is back.

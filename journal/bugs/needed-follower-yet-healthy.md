# needed-follower-yet-healthy

**Status:** fixed. **Kind:** E.

**Found by:** an independent check.

An independent check cut one follower from both other replicas of a topic with `min.insync.replicas=3`. Writes were rightly refused, but `shoal status` still said Healthy after 45 s. The leader kept the follower
in sync on record, since dropping it would gain no write, and status goes by that record.

The leader now drops a follower that has kept it waiting for 16 s and is out of reach. Until then status still says Healthy. The cost is that an election has one witness fewer.
`lost_leaders::where_all_three_must_be_in_sync_the_replica_that_reaches_both_others_leads` demands the drop. We did not run that without the fix, but the case failed before, and now holds.

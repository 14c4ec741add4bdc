# live-copy-is-not-asked

**Status:** partly fixed. **Kind:** A.

**What is left:** The log of a replica that a move has removed is not asked in an election, so two old disks that the metadata cannot tell from sound ones can still win beside it. Its records are then set aside, with an alarm. After restoring snapshots, start the other brokers first. `own_word::two_old_disks_do_not_outvote_a_copy_that_was_just_removed` is expected to fail.

An independent check found this on real processes. Of four replicas one stopped cleanly with all 1,000 records, and so left the in-sync set. The leader died, and the other two came back on recent snapshots.
The first was up again and had reported its log, yet an old disk was elected, and 900 acknowledged records left the log. An election looked only at the reports of in-sync replicas.

It now waits up to 5 s for the report of every replica that serves, in sync or not. Nobody wins whose log ends before a high watermark that another has reported, unless an earlier election gave those records up.
The partition then waits for an in-sync replica that is down, or for `shoal force-leader`, which takes the furthest log. Within the promises the winner has every committed record, so this never holds it up.

`own_word::two_old_disks_do_not_outvote_a_copy_that_is_up_and_out_of_sync` fails with the planted bug `live-copy-is-not-asked`, and the case of that name failed before the fix.
The cost: after a blackout, a partition whose out-of-sync replica stays down gets its leader only once that broker is fenced, or after 5 s.

The storm's seed 610622 still lost acknowledged records with that fix, at `36d4e0e`: 36 offsets of one partition, which were set aside with an alarm. A take-over had come before the election, and was counted as having given up every record,
so the live copy's word was void. Now only an election gives records up. `own_word::nor_do_they_after_a_take_over` lost a record without that. That it was the storm's cause is inferred from the brokers' logs.
The cost: if a take-over forgets an override, a copy from before that override can make the partition wait for another.
An independent check, by reading, found no new loss. It found that a take-over again voids the live copy's word once more than eight unvouched elections have merged it with another.

A removed replica has no role, and so sends no report. To ask it was not built; [an override has the same gap](bug-removed-copy-is-only-set-aside.md).

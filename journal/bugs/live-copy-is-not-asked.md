# live-copy-is-not-asked

**Status:** fixed. **Kind:** A.

**Found by:** an independent check.

An independent check found this on real processes. Of four replicas one stopped cleanly with all 1,000 records, and so left the in-sync set. The leader died, and the other two came back on recent snapshots.
The first was up again and had reported its log, yet an old disk was elected, and 900 acknowledged records left the log. An election looked only at the reports of in-sync replicas.

It now waits up to 5 s for the report of every replica that serves, in sync or not. Nobody wins whose log ends before a high watermark that another has reported, unless an earlier election gave those records up.
The partition then waits for an in-sync replica that is down, or for `shoal force-leader`, which takes the furthest log. Within the promises the winner has every committed record, so this never holds it up.

`own_word::two_old_disks_do_not_outvote_a_copy_that_is_up_and_out_of_sync` fails with the planted bug `live-copy-is-not-asked`, and the case of that name failed before the fix.
The cost: after a blackout, a partition whose out-of-sync replica stays down gets its leader only once that broker is fenced, or after 5 s.

The storm's seed 610622 still lost acknowledged records with that fix, at `36d4e0e`: 36 offsets of one partition, which were set aside with an alarm. A take-over had come before the election, and was counted as having given up every record,
so the live copy's word was void. Now only an election gives records up. `own_word::nor_do_they_after_a_take_over` lost a record without that. That it was the storm's cause is inferred from the brokers' logs.
The cost: if a take-over forgets an override, a copy from before that override can make the partition wait for another.
An independent check, by reading, found no new loss. It found that a take-over again voided the live copy's word once more than eight unvouched elections had merged it with another.
Elections that no longer fit in the lineage now go into a summary, which gives up no records. `a_take_over_gives_up_no_records_however_many_elections_follow` (`metadata/src/lineage/tests.rs`) fails if the summary counts.
The cost: a copy that has been away since an override more than eight elections ago, and that still has more than the winner, makes the partition wait for another.

## Replicas that a move has removed

A removed replica had no role, and so sent no report. Its broker now reports the log for as long as it keeps it (`replication/src/leftovers.rs`), and the report counts as that of a replica that is out of sync.
An election must know whom to wait for, and a timer would only have guessed. So the lineage says of each removal that a log may be left over, until the broker tells the controller that it is gone.

`own_word::two_old_disks_do_not_outvote_a_copy_that_was_just_removed` was expected to fail, and now passes. [An override falls back on such a log too](removed-copy-is-only-set-aside.md).

**Costs.** Each move ends with one more small record, 10 s after it. In those 10 s an election among restarted replicas waits for the removed broker too: half a second if it is up, and at most 5 s if it is not and has yet to be fenced.
The lineage has a new encoding, and there is a new request. Older lineages are read, and their brokers report at their first start.

Once the log is gone, it is no evidence. Two old disks can then win [as far as that is still possible at all](two-old-disks-outvote.md).

# two-histories-one-epoch

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the operator's tools, at `4cce615`.

**Fixed by** letting [logs carry their history](../histories.md): each epoch is noted with the run that wrote it, and the random leap is gone. That leap had missed a partition which is added again after the restore, where the histories met in four runs of four.
The cases `two-histories-one-epoch` and `grown-twice-has-one-epoch` show it, and `histories::a_partition_that_is_added_again_after_a_restore_is_told_from_the_lost_one`.

## The bug, and the fixes before that

**How it showed.** Four brokers of five were put back to a cold snapshot, and took new writes. The fifth returned late with 100 records of the lost history, and was vouched for as it was. Two in-sync replicas then held different
records at the same offsets, and which were served depended on the leader. The status said Healthy.

**The cause.** Both histories began with the same election from the same metadata, and so wrote in the same leader epoch. Two logs count as equal wherever their epochs are.

**The fix.** An election among restarted replicas, forced or not, skips up to 999 epochs at random (`controller/src/recovery.rs`), as [terms already do](metadata-goes-back.md#witnesses). The late copy then differs from the leader's, and is set aside with an alarm.

**The tests.** `failover::the_same_election_among_restarted_replicas_begins_another_epoch_each_time` was seen to fail without the fix. The case is `two-histories-one-epoch`. The controller's tests used to demand a step of
exactly one, or 10,000 if forced. For these elections alone they now allow the skip.

**The first form drew for each partition.** An independent check of the fix restored 3,000 partitions three times, and 1, 1 and 3 of them lost records as before. A controller now draws once for all its elections, so that most restores are clean.
`failover::one_controller_always_skips_as_many_epochs` and the case `two-histories-among-many` fail without that.

**The cost.** Leader epochs leap after a blackout. A partition has room for four million such elections. After a restore they are lower than before about half the time, which [strands running Java consumers](restore-strands-consumers.md).
We keep the fix, since that loses nothing. The fixed leaps of `force-leader` and of a take-over now cover only about 20 and 200 such elections that the metadata has forgotten, by arithmetic.

**What we put off then.** A skip that grows with the date would always put the later history higher. But the leaps would have to do so too, and one wrong clock could use a partition's epochs up. It was not built.

**Limits.** It is a matter of chance, as with terms: by arithmetic the two histories still begin alike once in a thousand times, and meet more often if each has many epochs. A take-over's own leap is fixed, so one that is made twice from one backup is told apart only where an election follows.

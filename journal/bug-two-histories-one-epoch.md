# two-histories-one-epoch

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the operator's tools, at `4cce615`.

**How it showed.** Four brokers of five were put back to a cold snapshot, and took new writes. The fifth returned late with 100 records of the lost history, and was vouched for as it was. Two in-sync replicas then held different
records at the same offsets, and which were served depended on the leader. The status said Healthy.

**The cause.** Both histories began with the same election from the same metadata, and so wrote in the same leader epoch. Two logs count as equal wherever their epochs are.

**The fix.** An election among restarted replicas, forced or not, skips up to 999 epochs at random (`controller/src/recovery.rs`), as [terms already do](bug-metadata-goes-back.md#witnesses). The late copy then differs from the leader's, and is set aside with an alarm.

**The tests.** `failover::the_same_election_among_restarted_replicas_begins_another_epoch_each_time` was seen to fail without the fix. The case is `two-histories-one-epoch`. The controller's tests used to demand a step of
exactly one, or 10,000 if forced. For these elections alone they now allow the skip.

**The cost.** Leader epochs leap after a blackout. A partition has room for four million such elections.

**Limits.** It is a matter of chance, as with terms: by arithmetic the two histories still begin alike once in a thousand times, and meet more often if each has many epochs. A take-over's own leap is fixed, so one that is made twice from one backup is told apart only where an election follows.

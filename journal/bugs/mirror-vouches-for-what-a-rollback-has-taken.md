# mirror-vouches-for-what-a-rollback-has-taken

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the work on 0.6.0.

**How it showed.** The standby's three brokers start from snapshots that lack 100 records, [with no alarm](rollback-unseen.md). The source still has them, and the mirror runs on. It takes new cuts, and copies nothing of that topic again. Its status shows a lag of 100, and ends with 0.
The source is lost 30 s later. The forced promotion ends with 0, and vouches for a time after the rollback, with 10 of 110 records. With `shoal adopt` in place of the rollback, the term ends and all is copied again.
The rollback's own loss is admitted, but these cuts are new answers. It broke M6 and Q33. 0.5.0 has it too.

**The cause.** `end_round` (`cuts/src/cutting.rs`) compares the source's ends with the tails that the writer remembers, and those are read again only after a write has failed. The snapshot has the same term, and `record` (`controller/src/admin/cuts.rs`) takes any cut whose number is higher than its last.

**The fix.** When the metadata rests on the disks of restarted voters, the controller ends every mirror's term, before it takes any request. The mirror takes a new one by itself, and reads its copies' ends again.

**What would not do.** A cut that names the last one misses a snapshot from between the same two cuts. Reading the ends in each cut misses a rollback between that and the cut's record, which is retried through the whole blackout.

**The tests.** The case, and `no_cut_of_a_term_from_before_a_blackout_is_recorded`.

**The cost.** After a power cut at the standby, a run of `--once` must be repeated.

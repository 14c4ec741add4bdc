# mirror-vouches-for-what-a-rollback-has-taken

**Status:** open, no time. **Kind:** B.

**Feature:** mirroring. **Title:** A mirror that outlives a rollback of its standby vouches for the records that it took.

**What is left:** If all of a standby's volumes are rolled back while its mirror runs, a quiet partition is not copied again, and new cuts vouch for it. A forced promotion then says that all is here. Restart the mirror after such a rollback.

**Met:** in rare faults.

**Test:** `mirror-vouches-for-what-a-rollback-has-taken`.

**Found by:** an independent check of the work on 0.6.0.

**How it showed.** The standby's three brokers start from snapshots that lack 100 records, [with no alarm](rollback-unseen.md). The source still has them, and the mirror runs on. It takes new cuts, and copies nothing of that topic again. Its status shows a lag of 100, and ends with 0.
The source is lost 30 s later. The forced promotion ends with 0, and vouches for a time after the rollback, with 10 of 110 records. With `shoal adopt` in place of the rollback, the term ends and all is copied again.
The rollback's own loss is admitted, but these cuts are new answers. It breaks M6 and Q33. 0.5.0 has it too.

**The cause.** `end_round` (`cuts/src/cutting.rs`) compares the source's ends with the tails that the writer remembers, and those are read again only after a write has failed. The snapshot has the same term, and `record` (`controller/src/admin/cuts.rs`) takes any cut whose number is higher than its last.

**A fix to try.** Let a cut name the last one that was recorded, and end the term if the controller has an earlier one. Or read the copies' ends in each cut.

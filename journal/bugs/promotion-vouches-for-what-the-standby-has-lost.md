# promotion-vouches-for-what-the-standby-has-lost

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.5.0.

**How it showed.** After a forced leader at a standby, a forced promotion still says that all is here. Ten transactions were in one topic and not in the other. It broke M6, Q34.

**The cause.** Only the deletion of a copy voided its cut.

**The fix.** So does a forced leader of a copy, a stage or `__consumer_offsets`. It also ends the term, whose holder would vouch again by the ends that it remembers. Records that the standby cannot read, or has given up, are an objection to both promotions.

The first form recorded that at cluster version 11 too, which has no such record, and so ended the controller. One of 2,000 seeds found it, and `a_leader_of_a_copy_can_be_forced_before_there_are_cuts` holds it.

**The tests.** `a_forced_leader_of_a_copy_voids_its_cut_and_ends_its_term`, and the case.

**The cost.** If the source is lost before the next cut, the promotion needs `--accept-loss`, even if the forced leader had everything.

# last-decision-goes-unseen

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the promises.

**How it showed.** Four of five voters were put back from snapshots that lacked one decision, a longer `retention.ms`. The fifth returned 15 s later on its own good disk. Its entry was cut, there was no alarm, and the cluster was Healthy.
With three such decisions there was an alarm. The loss itself is [metadata-goes-back](metadata-goes-back.md), and this bug is the silence.

**The cause.** A voter stored its commit index only with its next write. So after a restart it never knew that the last decision was committed, however old that was, and could not bear witness to it.

**The fix.** If no write has stored the commit index within a second, a voter makes one that does (`quorum/src/member/witness.rs`). Its memo learns the decision in the same job.
Like any witness, it still does not know the decisions of its last second.

**The tests.** `witnesses::so_does_one_that_knows_of_only_one_more_decision` was seen to fail without the fix. The case has this bug's name.

**The cost.** One more small synced write on each voter, at most once a second while there are decisions.

# damage-stops-a-new-partition-of-two-copies

**Status:** fixed. **Kind:** E.

**Found by:** the simulator's seed 770008255, at `55896bb3`.

**How it showed.** Every disk was full when a topic was made, so its one in-sync follower never got a stamp. The leader took writes that it could not commit, both restarted, and its file was cut. It raised a false alarm, and writes waited for an operator.

**The cause.** A damaged log [yielded to no single blank one](damaged-leader-yields-in-vain.md), which may be an old disk.

**The fix.** It does if it has found wrong bytes, knows of nothing committed, and the metadata doubts no replica's disk. Its own is then the one disk that may forget.
If the follower's is old as well, nothing acknowledged is lost either, since the leader would have synced that it was committed. The leader sets its records aside.

**What was not built.** The controller could go by the report's high watermark alone. But a disk that only refuses reads has forgotten nothing, so one old follower could then cost a record that a consumer had read.

**The tests.** `damage::a_damaged_leader_that_has_committed_nothing_yields_to_one_follower_that_never_had_anything`. Another script had demanded the alarm in just that story, and now wipes the follower.

**The cost.** No alarm tells if two disks forget unseen: the follower's all that it had, and the leader's every word of a commit.

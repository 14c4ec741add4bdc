# damage-stops-a-new-partition-of-two-copies

**Status:** open, tried. **Kind:** E.

**Feature:** disks. **Title:** Damage to a new partition's first writes can need an operator.

**What is left:** A new partition waits for an operator, with a false alarm, if its leader's first writes are damaged before its only in-sync follower has stored anything, and both restart. The override that the status names then gives up nothing that was acknowledged.

**Met:** in rare faults.

**Test:** `a_new_partition_needs_no_operator_if_its_follower_was_full_and_its_leader_is_damaged`.

**Found by:** the simulator's seed 770008255, at `55896bb3`.

Every disk was full when the topic was made, so two of four copies were out of sync, and the third never got a stamp. The leader took writes that it could not commit, and its file was then cut.
It yielded three elections in vain, and raised the alarm. That is the second rule of [damaged-leader-yields-in-vain](damaged-leader-yields-in-vain.md): a log without a stamp may be an old disk.

**What failed.** 1c0c95be let a damaged leader that knew of no commit yield to one blank follower. The test passed. But the damage may have taken just the leader's word of its commits, and beside an old disk at the follower, acknowledged records would then go with no alarm. The wait takes three faults and loses nothing, so we undid that. A sound fix needs a report that says that the journal is whole.

Until then the wait is the price of never losing a record.

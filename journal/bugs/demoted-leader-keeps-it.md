# demoted-leader-keeps-it

**Status:** open, no time. **Kind:** E.

**What is left:** A demoted leader keeps a partition whose only other in-sync replica has restarted. If it cannot vouch for that one, the partition waits, and `shoal force-leader` applies once the leader is stopped. `open_bugs::demoted_leader_keeps_it` is expected to fail.

**Met:** in rare faults.

**Test:** `demoted_leader_keeps_it`.

**Found by:** the survey of `a6a1108`, among the limits that the documents admitted.

Only the leader can show that the restarted replica holds every acknowledged write ([useless-brokers](../useless-brokers.md)). It does so whenever the two have a link and its data thread runs.

If its data thread is stuck, nobody can tell a sound disk from an old one, and the requirements rule that promise 5 wins, as in [wiped-plus-dead-stops](wiped-plus-dead-stops.md).

The test has the case in between: the two are cut off from each other, and both reach the controller. The leader could send its high watermark there, and the follower its stamp and end, and the controller could do the vouching.
That was not built. It would move the leadership to the one working copy, which could serve reads, but could take no writes until a second had caught up.

Another way was thought through, and not built either. On the follower's word the partition could get a leaderless epoch, since the usual election lets the follower win if it reaches as far as the demoted leader.
The leader would have to cut the writes that it never committed, and report without waiting for its disk. And where the follower is behind by a stamp, the leader would win again, so that something must stop the
two from going round for ever. That is three changes to the election, for the sake of reads during three faults at once.

Seed 78017661, which was taken for this bug, had [another cause](demoted-leader-comes-back.md).

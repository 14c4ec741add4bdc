# refused-voter-cannot-stand-in

**Status:** no fix possible. **Kind:** E.

**Feature:** failover. **Title:** A voter behind a rejecting firewall does not count towards a majority.

**What is left:** A live voter behind a firewall that refuses connections does not count towards a majority until it is taken back. Nothing is lost. Drop such packets, and do not reject them. `anchors::a_voter_behind_a_firewall_that_refuses_stands_in_for_the_leader` is expected to fail.

**Met:** in rare faults.

**Test:** `a_voter_behind_a_firewall_that_refuses_stands_in_for_the_leader`.

**Found by:** the survey of `a6a1108`, among the limits that the documents admitted.

A refused knock is taken for a process that has exited, and the quorum then rests on the other voters ([needless-stops](../needless-stops.md)).

A firewall that rejects sends the same packets as a machine whose broker has exited. For the second, P34 promises that the others survive a power cut or an old disk. For the first, P23 promises that the voter can stand in.
[No rule allows both](../heirs.md#what-no-rule-can-do). Setting no anchors on a refusal would mend this, and would stop a cluster of three that has one broker down at every power cut. We kept the anchors.

# proposed-without-controller

**Status:** partly fixed. **Kind:** E.

**Feature:** failover. **Title:** A follower that dies as it joins the ISR stops writes without a controller.

**What is left:** If a follower is proposed in the seconds before its leader notices that the controller is gone, and then dies, writes are refused until either is back. Nothing is lost. `lost_leaders::a_follower_that_is_proposed_as_the_controller_is_lost_stops_no_write` is expected to fail.

**Met:** in rare faults.

**Test:** `a_follower_that_is_proposed_as_the_controller_is_lost_stops_no_write`.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

Without a controller, a follower that was out of sync caught up and then died. No write was taken for all 25 s of the case, though the whole in-sync set answered. The leader had proposed it, and had to wait for it until
a controller refused or granted that.

A leader now admits nobody while it knows no controller. `lost_leaders::a_follower_that_catches_up_and_dies_while_there_is_no_controller_stops_no_write` shows it. It fails with the fix taken out. The case holds.

A proposal that has been sent may have been granted, and the follower could then be elected. So the leader cannot safely stop waiting for it.

**Why the rest stays.** Take two histories. In the first the proposal was lost, and the voters are down. In the second it was granted, and the voters and the follower are only cut off from the leader and the other follower.
Those two see the same in both. In the first the promise wants writes acknowledged. In the second the controller elects the proposed follower, and every write that was acknowledged without it is lost.
A further round of messages would only move the moment from which the leader must wait. Making a newly admitted follower unelectable until a second round has the same window before that round.

A second look upheld that. The window could be narrower, though: it is now as long as a pulse lasts, and a leader that first made a round trip to the controller would propose in vain only if that failed within the next one. That was not built.

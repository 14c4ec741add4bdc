# idle-leader-stays

**Status:** fixed. **Kind:** C.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

An idle leader was cut from both followers while one restarted, and took no write for all 35 s of the case. The restarted one owed it nothing, so it never seemed out of reach.

The leader now judges only the followers that writes wait for, and [their own word](../lost-leaders.md) moves it too. `lost_leaders::an_idle_leader_that_is_cut_off_while_a_follower_restarts_is_replaced` shows it. It fails with the fix taken out. The case holds.

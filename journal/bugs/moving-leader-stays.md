# moving-leader-stays

**Status:** fixed. **Kind:** C.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

During a move, a leader was cut from both in-sync followers, and took no write for all 35 s of the case. It resigned only if all followers were out of reach, and the arriving copy still answered.

It now judges only the followers that writes wait for, and [their own word](../lost-leaders.md) moves it too. `lost_leaders::a_copy_that_arrives_does_not_keep_a_leader_that_has_lost_its_followers` shows it. It fails with the fix taken out. The case holds.

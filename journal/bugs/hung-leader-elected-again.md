# hung-leader-elected-again

**Status:** fixed. **Kind:** C.

**Found by:** the survey of `a6a1108`, in the simulator's seeds.

After a blackout a leader whose reads hung was demoted, and elected again for its longer log, so two healthy replicas stayed suspect beyond 15 s (seed 7103351 of `a6a1108`).
The others now elect among themselves if they can, as they would if it were dead. [fresh-seeds](../fresh-seeds.md#faults-of-the-system) has the design and the option that was not taken.
The test is `a_demoted_leader_that_made_way_is_not_elected_again_for_its_longer_log`.

**Cost.** If both others have old disks, records that the demoted broker might have served are set aside, with an alarm.

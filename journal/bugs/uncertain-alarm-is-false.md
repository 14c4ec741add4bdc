# uncertain-alarm-is-false

**Status:** fixed. **Kind:** B.

**The bug.** With `one.round.acks.enable`, a broker can raise a loss alarm for an `.uncertain` file of records that nobody acknowledged. That happens if it returns after `shoal gone`, an override or a take-over, also from a backup that is older than those, or if a leader dies just as a replica that cannot reach it is removed. Nothing is lost.

**Found by:** the storm, and `storm/pairs`.

**How it showed.** In storm 410305, at `e87c2677`, a broker came back from a backup 27 s after leaders had been forced. It set one record aside, with an alarm, though every acknowledged record was served.
The storm allows no such alarm.

**The cause.** With [one round](../one-round.md), which was then the default, a disk cannot tell whether its last records were acknowledged.

**The fix** is that [one round is gone](../one-round.md#why-it-was-removed), and such files with it. `last_writes::nor_does_a_replica_that_is_removed_while_it_cannot_reach_that_leader` is the story that was expected to fail.

# old-replica-after-take-over

**Status:** fixed. **Kind:** A.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

A replica that was only down during a take-over returned and led, because two histories shared a leader epoch. That was mended already:
[every epoch leaps](../forgetful-voters.md#what-a-take-over-must-leap-past), and the case holds at `a1e97be`.

A sibling was left. The in-sync sets that a take-over inherits may be outdated, so a copy that had been dropped can lead. A follower then cut whatever it did not know to be committed,
without setting it aside, which destroyed the last second's acknowledged records. A take-over is now recorded in every partition's lineage, as a forced election is.

`what_a_leader_lacks_after_a_take_over_is_set_aside` in `crates/sim/tests/scripts/own_word.rs` fails with the planted bug `take-over-casts-no-doubt`. The cost is a lineage of a few bytes for every partition,
and [alarms that may be false](false-loss-alarms.md).

# stale-leader-resets-consumer

**Status:** fixed. **Kind:** B.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

This is [deleted-yet-confirmed](deleted-yet-confirmed.md), as a fetch meets it. Both answers rest on the same confirmation.

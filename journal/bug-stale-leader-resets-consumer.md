# stale-leader-resets-consumer

**Status:** fixed. **Kind:** B.

This is [deleted-yet-confirmed](bug-deleted-yet-confirmed.md), as a fetch meets it. Both answers rest on the same confirmation.

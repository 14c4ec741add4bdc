# two-clean-stops

**Status:** fixed. **Kind:** E.

**Found by:** the survey of `a6a1108`, among the limits that the documents admitted.

Two voters that stopped cleanly at once, beside a silent third, left no controller until the silent one returned. Nobody was left to commit the [anchors](../needless-stops.md) that would let them back in.

Both now return as [heirs](../heirs.md), and count at once. `going_on::two_clean_stops_beside_a_silent_voter_leave_a_controller` was expected to fail, and passes. If the machine restarts too, [the wait remains](reboot-beside-silent-voter.md).

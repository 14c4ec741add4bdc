# anchors-window

**Status:** fixed. **Kind:** E.

**Found by:** the survey of `a6a1108`, among the limits that the documents admitted.

A voter that crashed within two commits of another's fault left no controller until the other returned. It counted only under [anchors](../needless-stops.md), and those were not set yet.

A voter whose process has crashed now needs no anchors ([heirs](../heirs.md)). `going_on::a_crash_in_the_instant_of_another_leaves_a_controller` was expected to fail, and passes. `verified_restarts::a_bare_majority_survives_crashes_at_any_moment` tries every millisecond of a registration.
If the machine restarts too, [the wait remains](reboot-beside-silent-voter.md). For two commits after a voter has returned, the quorum [still needs its anchors](anchors-outlast-a-return.md).

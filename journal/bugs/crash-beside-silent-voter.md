# crash-beside-silent-voter

**Status:** fixed. **Kind:** E.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

One voter of three had been without power for 20 s. Another crashed and restarted, and no controller was elected, since a restarted voter counts only towards a majority plus one.

The first fix set [anchors](../needless-stops.md) after 12 s of silence. It left those seconds open, and [caused another bug](long-silent-voter-cannot-stand-in.md). Now a voter whose process has crashed counts at once,
because its machine's memory shows that its disk has lost nothing ([heirs](../heirs.md), which also has the costs).

`going_on::a_voter_survives_a_crash_just_after_another_has_fallen_silent` was expected to fail, and passes. The seeds' outage now crashes processes beside silent voters. The planted bug `heirs-do-not-count` takes the fix out.
The case holds. If the whole machine restarts, [the wait remains](reboot-beside-silent-voter.md).

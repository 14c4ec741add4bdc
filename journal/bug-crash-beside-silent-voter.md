# crash-beside-silent-voter

**Status:** partly fixed. **Kind:** E.

**What is left:** A voter of a bare majority that crashes within about 15 s of the others falling silent leaves no controller until one of those returns. Nothing is lost. `going_on::a_voter_survives_a_crash_just_after_another_has_fallen_silent` is expected to fail.

One voter of three had been without power for 20 s. Another crashed and restarted, and no controller was elected. A restarted voter counts only towards a majority plus one unless there are
[anchors](needless-stops.md), and those were set only for a voter whose process was known to have exited.

They are now also set once a voter has been fenced for `silent.voter.wait.ms`, which is 12 s. The model already lets a leader set anchors at any time, so it needed no change.
`going_on::a_voter_survives_a_crash_once_another_has_long_been_silent` shows it, with an old disk. It fails with the fix taken out. The case holds.

**The cost:** after that wait, a voter that was only cut off or paused [cannot stand in](bug-long-silent-voter-cannot-stand-in.md) for one that fails before it is back. No rule can allow both, as the counter-example in that entry shows.
We chose the crash, because a voter that has lost power could not stand in anyway.

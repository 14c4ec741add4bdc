# controller-begins-many-timelines

**Status:** open, not reproduced. **Kind:** E.

**Feature:** tiering. **Title:** A controller can begin many timelines at once.

**What is left:** A controller once began 17 timelines in 2 s, and two claims failed. Claim again.

**Met:** in rare faults.

**Found by:** an independent check of 0.5.0, which compared the list of known issues with the journal and tried the commands.

It is untraced. See [timelines](../timelines.md).

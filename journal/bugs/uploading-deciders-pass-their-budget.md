# uploading-deciders-pass-their-budget

**Status:** open, not reproduced. **Kind:** E.

**Feature:** tiering. **Title:** Many uploading deciders can pass their budget of memory.

**What is left:** Sixteen deciders that all upload can take four times the uploads' budget of memory.

**Met:** in overload.

**Found by:** an independent check of 0.5.0, which compared the list of known issues with the journal and tried the commands.

See [lanes](../lanes.md).

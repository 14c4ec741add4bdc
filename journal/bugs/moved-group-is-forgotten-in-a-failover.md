# moved-group-is-forgotten-in-a-failover

**Status:** open, not reproduced. **Kind:** A.

**What is left:** A group that moves ahead of its output is not taken back by a forced promotion if the standby's coordinator also failed over before its first commit there.

**Met:** in rare faults.

**Found by:** reasoning, while [its sibling](moved-group-outruns-its-output.md) was fixed.

**A fix to try:** store `has_moved` in the commit's record.

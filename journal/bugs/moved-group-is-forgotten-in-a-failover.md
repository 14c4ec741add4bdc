# moved-group-is-forgotten-in-a-failover

**Status:** open, no time. **Kind:** A.

**What is left:** A group that moves ahead of its output is not taken back by a forced promotion if the standby's coordinator also failed over before its first commit there.

**Met:** in rare faults.

**Test:** `moved-group-is-forgotten-in-a-failover`.

**Found by:** reasoning, while [its sibling](moved-group-outruns-its-output.md) was fixed.

**A fix to try:** store `has_moved` in the commit's record.

**How it showed.** The coordinator restarted between the group's joining and its first commit. After the forced promotion the group went on at 101, with none of its 100 invoices there. Without the restart it is taken back to 0.

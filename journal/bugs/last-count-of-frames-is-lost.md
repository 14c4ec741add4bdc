# last-count-of-frames-is-lost

**Status:** open, not reproduced. **Kind:** A.

**What is left:** A copy of a running broker's folder, from just before its clean stop, passes for a move if the controller changes during that stop. Its last writes go with no alarm. Copy a folder only after the stop.

**Met:** in rare faults.

**Found by:** reading the fix of [copy-from-before-a-clean-stop-passes-for-a-move](copy-from-before-a-clean-stop-passes-for-a-move.md).

The broker does not wait for its last report to be recorded, and the stopping broker may itself be the controller. A seal on the disk, as the last write of a clean stop, would need no controller.

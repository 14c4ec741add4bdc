# copy-from-before-a-clean-stop-passes-for-a-move

**Status:** open, no time. **Kind:** A.

**What is left:** A copy of a running broker's folder, from the last second before its clean stop, loses the last writes with no alarm.

**Met:** in rare faults.

**Test:** `copy-from-before-a-clean-stop-passes-for-a-move`.

**Found by:** an independent check of 0.3.0.

- `copy-from-before-a-clean-stop-passes-for-a-move`: N13, P42. A running broker's folder is copied between two writes. It then stops cleanly, and starts on that copy. The control copies after the stop. On 0.3.0 it says: "it is Healthy, and 5 of 10 acknowledged records are there"

**Cause, and a fix to try:** `register` in `controller/src/disks.rs`. Report the frames with the stop, or write a seal.

No fix has been tried.

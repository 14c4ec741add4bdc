# overlapping-backups-leave-none

**Status:** open, no time. **Kind:** A.

**Feature:** mirroring. **Title:** Two overlapping backups leave none.

**What is left:** Backups with `--keep` that overlap can prune each other's objects, so that none can be restored. Run one at a time.

**Met:** in one fault.

**Test:** `overlapping-backups-leave-none`.

**Found by:** an independent check of 0.5.0.

**How it showed.** Both ended with 0, and the one that was left could not be restored. It breaks M4, N4, N76.

**The cause,** by reading. `Store::prune` deletes inherited objects after the other's last check.

**A fix to try.** Record a running backup's needs before it inherits.

# repeated-promotion-objects-to-an-old-deletion

**Status:** open, no time. **Kind:** B.

**Feature:** mirroring. **Title:** A repeated forced promotion can tell of a loss that is none.

**What is left:** If a copy was ever deleted after another topic had been promoted by force, a second run of a later forced promotion exits with 1, and says that every group starts again. Go by the first run.

**Met:** in rare faults.

**Test:** `repeated-promotion-objects-to-an-old-deletion`.

**Found by:** an independent check of the fixes to mirrors and backups.

**How it showed.** One topic is promoted by force. Another's copy is deleted and made again, and good cuts follow. The takeover then exits with 0. Run again, as after a lost terminal, it exits with 1, tells of a deletion after the last cut, and says that every group starts again. It breaks Q35, and 0.5.0 has it too.

**The cause.** `void_last_cut_of` (`controller/src/admin/cuts.rs`) marks promoted topics as `lost` too, and no cut clears that. Once all are promoted, `Mirrored::promoted_together` takes every sealed topic for one of the last run.

**A fix to try.** Let a repeated run speak only for the topics of the last promotion's term.

# forced-promotion-takes-a-finished-group-to-the-start

**Status:** open, no time. **Kind:** E.

**What is left:** A forced promotion makes a group repeat all its records if some transaction has been open since before the mirror began.

**Met:** in one fault.

**Test:** `forced-promotion-takes-a-finished-group-to-the-start`.

**Found by:** an independent check of the fix that had brought it.

**The cause.** No commit is [safe](../two-commits.md) while an earlier transaction is open, since that may be its output, with a late marker. To skip work is worse, so that fix stays.
The promotion now lists how far each group goes back.

**A fix to try.** Ask the source's coordinators whether any commit still has a marker under way. The mirror's user may lack the right to see them all.

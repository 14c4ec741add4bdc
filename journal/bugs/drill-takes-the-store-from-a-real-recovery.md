# drill-takes-the-store-from-a-real-recovery

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of [the store's owner](../store-owner.md), before its release.

**How it showed.** In `drill-takes-the-store-from-a-real-recovery` the cards were deleted for a real recovery, as the guide said. A drill took the store, and carried out a deletion of its own.

**The cause.** A store without cards went to whoever looked first.

**The fix.** The operator puts a deed that names the new owner. A store without cards goes to no cluster that has branched.

**The tests.** The case, which now follows the status's advice. The simulator's operator puts deeds too.

# deleted-topic-stops-a-group-after-the-move

**Status:** open, no time. **Kind:** C.

**Feature:** mirroring. **Title:** A topic that the source has deleted blocks the new cluster.

**What is left:** A planned promotion leaves the copy of a deleted topic mirrored, which stops groups that match it and the next standby's cuts. Delete that copy.

**Met:** in one fault.

**Test:** `deleted-topic-stops-a-group-after-the-move`, `deleted-topic-stops-the-next-standbys-clock`.

**Found by:** an independent check of 0.5.0.

**How it showed.** A group read nothing, even of promoted topics. It breaks M2, N81, Q33.

**The cause,** by reading. `promote_copies` leaves out `plan.orphans`.

**A fix to try.** Promote those too.

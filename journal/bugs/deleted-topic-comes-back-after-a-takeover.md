# deleted-topic-comes-back-after-a-takeover

**Status:** open, no time. **Kind:** B.

**Feature:** mirroring. **Title:** A topic that was deleted after a takeover can come back.

**What is left:** If the source returns with its mirror after a forced promotion of all topics, and gets a new topic, the topics that were deleted at the standby are copied again. Stop the mirror for good after a takeover.

**Met:** in rare faults.

**Test:** `deleted-topic-comes-back-after-a-takeover`.

**Found by:** an independent check of the fixes to mirrors and backups.

**How it showed.** Both topics are promoted by force, and one is deleted. The source returns, gets a third topic, and its mirror starts again. The deleted topic is back with its ten old records. Without the third it stays deleted.
It breaks Q38, and the changelog's word that a promoted topic that is deleted stays so. 0.5.0 has it too.

**The cause.** `Moves::of` (`mirror/src/plan/moves.rs`) decides anew in each plan whether a promotion was a drill, by whether all present copies are promoted. The copy of the new topic is not.

**A fix to try.** Record with the deletion whether any copy of that source was still mirrored.

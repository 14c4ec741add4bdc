# deleted-topic-comes-back-after-a-takeover

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the fixes to mirrors and backups.

**How it showed.** Both topics are promoted by force, and one is deleted. The source returns, gets a third topic, and its mirror starts again. The deleted topic is back with its ten old records. Without the third it stays deleted.
It breaks Q38, and the changelog's word that a promoted topic that is deleted stays so. 0.5.0 has it too.

**The cause.** `Moves::of` (`mirror/src/plan/moves.rs`) decides anew in each plan whether a promotion was a drill, by whether all present copies are promoted. The copy of the new topic is not.

**The fix.** A seal that leaves no topic of that source mirrored records `Move::TakenOver` for each sealed topic. Such a topic is copied again only after `reopen`, or once all promoted topics are deleted, which is how a standby is begun anew.
My first plan was to record that with the deletion. But the new topic may come first, and the deletion then looks like a drill's. That way is left only for promotions from before cluster version 13.

**The tests.** `a_takeover_does_not_become_a_drill_when_a_mirror_adds_a_topic`, and the case.

**The cost.** It takes cluster version 13, and about 70 bytes of metadata for each topic of a takeover.

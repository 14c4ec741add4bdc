# reopened-topic-passes-for-copied

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.5.0.

**How it showed.** After `mirror reopen` the promoted copy no longer follows, but the status and a forced promotion speak as if it did. The promotion said that all was here, with 10 of 110 records. It broke M6.

**The cause.** A forced promotion counted every chosen topic, and judged only those that were still mirrored. Nothing at the target knew of the reopening.

**The fix.** `reopen`, or the mirror that sees it, notes at the target that the move is called off. The mirror then warns, its status fails, and a forced promotion objects. That also names every topic that had been promoted before it, and no longer counts those.

**The tests.** `a_forced_promotion_does_not_speak_for_an_earlier_one_and_objects_if_that_was_called_off`, and the case.

**The cost.** Before cluster version 13 the promotion only names the topic.

**Mended later.** [A standby's backup](standbys-backup-vouches-for-a-reopened-topic.md) had the same fault.

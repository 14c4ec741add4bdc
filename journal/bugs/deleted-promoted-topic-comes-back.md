# deleted-promoted-topic-comes-back

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.5.0.

**How it showed.** A promoted topic that is deleted comes back with its old records, if the mirror still runs for other topics. It was back within seconds, and could not be created anew. It broke Q38, P53.

**The cause.** The planner made a copy of whatever lacked one, and the memory of a promotion went with its topic.

**The fix.** The controller notes the deletion under the id of the source's topic, and refuses to make that copy again. `shoal mirror reopen` calls the move off. A topic that was promoted by force is copied again, as a drill needs, unless all the mirror's other topics are promoted too. See [the design](../proof-of-copies.md).

**The tests.** `a_promoted_topic_that_is_deleted_is_copied_again_only_once_its_move_is_called_off`, and the case.

**The cost.** It takes cluster version 13, and about 70 bytes of metadata for each such topic.

**Mended later.** A deletion [after a takeover](deleted-topic-comes-back-after-a-takeover.md) could still be undone, and the refusal [stopped a mirror of 0.5.0](deleted-promoted-topic-stops-an-older-mirror.md).

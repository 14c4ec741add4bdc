# rehearsed-topic-passes-for-whole

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.5.0.

**How it showed.** If the source is lost amid the first copy of an old topic, as after a drill or a new right, a forced promotion says that all is here. It ended with 0, and the topic had 1,990 of 30,010 records. It broke M6, Q34.

**The cause.** `judge` took any copy without a cut for younger than a sibling's cut whose patterns fit its name. A topic is also missing from a cut if it was promoted then, or hidden from the mirror.

**The fix.** A sibling's cut vouches only for a topic that the mirror has seen not to exist, under rights that stayed the same (`cuts/src/youth.rs`). The target notes that proof. Without it the promotion objects. See [the design](../proof-of-copies.md).

Once the simulator granted and drilled topics, 2 of 1,500 seeds found a second way. A topic that came into view amid a cut passed for new, so the cut was done with its markers uncovered and without its commits. Such a cut is now void.

**The tests.** `another_copys_cut_vouches_only_for_a_topic_that_is_proved_to_be_younger`, the seeds of the standbys, and the cases of this name and `newly-granted-topic-passes-for-whole`.

**The cost.** Until its first cut, a forced promotion also objects to a topic that was made together with its ACLs, or at a source with ACLs while no mirror ran, or before cluster version 13. `--exclude` leaves it out. A grant that shows in no ACL, as with a foreign authorizer at Kafka, is not seen.

**Mended later.** A mirror that [became a super user](new-super-user-takes-old-topics-for-new.md) gained topics under the same ACLs.

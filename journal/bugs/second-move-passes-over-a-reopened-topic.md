# second-move-passes-over-a-reopened-topic

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the work on 0.6.0.

**How it showed.** A move is called off with `reopen`, and the source takes 100 more records. At the second attempt `shoal mirror --once` notes the reopening, says "The copy has caught up", and ends with 0. `shoal mirror promote` says "Promoted 2 topics. Producers may write here now", and ends with 0, also if `--topics` names them.
The topic has 10 of 110 records, and the source takes writes, without `--leave-source-open`. New records here get the offsets of the missing ones. A drill's topic that was not deleted fares the same. Only `verify` fails.
It broke M2, M3 and Q36. 0.5.0 has it too.

**The cause.** The fix of [reopened-topic-passes-for-copied](reopened-topic-passes-for-copied.md) reached only the forced promotion. `Mirror::promote` (`mirror/src/promote/planned.rs`) judges the copies that are still mirrored, and gives the names of all. `close_promoted` sees what was left behind, but runs after the promotion, and makes only a warning of it that names no topic.

**The fix.** A planned promotion refuses if the source has records beyond the promotion of a drill's topic, or of one whose move was called off, and names it. It looks again at its end. A topic that was taken over or has moved for good is no obstacle, since its home is here.

**The tests.** The case of this name, and `move-passes-over-the-topic-of-a-drill`.

**The cost.** Such a topic must be deleted here, or left out with `--exclude`.

# second-move-passes-over-a-reopened-topic

**Status:** open, no time. **Kind:** B.

**Feature:** mirroring. **Title:** A planned promotion reports a topic as promoted that lacks the source's records.

**What is left:** A planned promotion ends with 0 and counts a topic that was reopened at the source, or promoted in a drill, although it lacks all that the source took since. It warns only that the source stays open. Delete such topics first, and run `shoal mirror verify` before every promotion.

**Met:** in one fault.

**Test:** `second-move-passes-over-a-reopened-topic`, `move-passes-over-the-topic-of-a-drill`.

**Found by:** an independent check of the work on 0.6.0.

**How it showed.** A move is called off with `reopen`, and the source takes 100 more records. At the second attempt `shoal mirror --once` notes the reopening, says "The copy has caught up", and ends with 0. `shoal mirror promote` says "Promoted 2 topics. Producers may write here now", and ends with 0, also if `--topics` names them.
The topic has 10 of 110 records, and the source takes writes, without `--leave-source-open`. New records here get the offsets of the missing ones. A drill's topic that was not deleted fares the same. Only `verify` fails.
It breaks M2, M3 and Q36. 0.5.0 has it too.

**The cause.** The fix of [reopened-topic-passes-for-copied](reopened-topic-passes-for-copied.md) reached only the forced promotion. `Mirror::promote` (`mirror/src/promote/planned.rs`) judges the copies that are still mirrored, and gives the names of all. `close_promoted` sees what was left behind, but runs after the promotion, and makes only a warning of it that names no topic.

**A fix to try.** Before the promotion, refuse if `left_behind` finds records in a chosen topic, as the forced one does. Count only the topics that this run has promoted, or that are whole.

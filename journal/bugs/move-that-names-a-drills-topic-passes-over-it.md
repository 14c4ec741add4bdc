# move-that-names-a-drills-topic-passes-over-it

**Status:** open, no time. **Kind:** B.

**Feature:** mirroring. **Title:** A planned promotion of only a drill's topic says that it has moved.

**What is left:** If a drill's topic has not been deleted, and a planned promotion chooses no other topic that is still mirrored, it ends with 0 although that topic lacks the source's later records. Delete a drill's topics, and run `shoal mirror verify` after a move.

**Met:** in one fault.

**Test:** `move-that-names-a-drills-topic-passes-over-it`.

**Found by:** an independent check of the work on 0.6.0.

**How it showed.** It takes no fault. One of two topics is promoted by force, as in the guide's drill, and the source takes 100 more records. `shoal mirror promote --topics u` says "Promoted 1 topic. Producers may write here now", and ends with 0. The topic has 10 of 110 records, and the source stays open without `--leave-source-open`.
A warning says that the source cannot be closed, but names neither the topic nor the missing records. A promotion of all topics does the same once the others have moved, and `shoal mirror status --from` then ends with 0 too.
It breaks M2, M3 and Q36. 0.5.0 has it too.

**The cause.** [The fix](second-move-passes-over-a-reopened-topic.md) asks `Mirrored::drilled` (`mirror/src/cluster/mirrored.rs`), which knows a drill only by a *chosen* topic of the same source that is still mirrored. The metadata tells a drill from a takeover without that, by `Move::TakenOver`.
For the same reason, `shoal backup --topics u --keep 1` amid the drill ends with 0, and deletes the backup from before it.

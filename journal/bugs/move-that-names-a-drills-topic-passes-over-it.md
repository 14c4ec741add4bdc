# move-that-names-a-drills-topic-passes-over-it

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the work on 0.6.0.

**How it showed.** It takes no fault. One of two topics is promoted by force, as in the guide's drill, and the source takes 100 more records. `shoal mirror promote --topics u` says "Promoted 1 topic. Producers may write here now", and ends with 0. The topic has 10 of 110 records, and the source stays open without `--leave-source-open`.
A warning says that the source cannot be closed, but names neither the topic nor the missing records. A promotion of all topics does the same once the others have moved, and `shoal mirror status --from` then ends with 0 too.
It broke M2, M3 and Q36. 0.5.0 has it too.

**The cause.** [The fix](second-move-passes-over-a-reopened-topic.md) asks `Mirrored::drilled` (`mirror/src/cluster/mirrored.rs`), which knows a drill only by a *chosen* topic of the same source that is still mirrored. The metadata tells a drill from a takeover without that, by `Move::TakenOver`.
For the same reason, `shoal backup --topics u --keep 1` amid the drill ends with 0, and deletes the backup from before it.

**The fix.** A planned promotion compares with the source every chosen topic that was promoted by force and is not on record as taken over, and refuses if the source has more.
A backup that chooses no mirrored topic is not whole if the last whole one in its store had a cut, and a drill has since promoted or deleted one of that one's topics (`Store::heed_drill`).

**The tests.** `a_move_compares_the_topic_of_a_drill_although_it_chooses_no_other`, the case of this name, and `backup-that-names-a-drills-topic-prunes-its-copy`.

**The cost.** A takeover from before cluster version 13 is not on record, so a later planned promotion refuses for its topics too, until `--exclude` leaves them out. Backups of only topics that were moved for good by force need a new folder.
`shoal mirror status` still lists a drill's topic as promoted, with no lag and no cut, and does not fail for it.

# next-standby-keeps-the-records-of-a-drill

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the work on 0.6.0.

**How it showed.** A standby has a standby of its own. The guide's drill promotes one of two topics at the first, writes a test record, and deletes the topic, which is copied again. The third site has copied the test record. It takes no cut even after the drill, and warns that its topic is the copy of an earlier one.
Both other sites are lost. The forced promotion ends with 0 and no warning. The topic has the test record, which the source never had, at the offset of one that the source had confirmed.
It broke M1 and Q34. 0.5.0 has it too.

**The cause.** [The fix](backup-amid-a-drill-passes-for-whole.md) stops only the third site's cuts. Records arrive at once, so its mirror goes on copying a topic that has been promoted by force at its source, and nothing marks that copy as differing. A forced promotion keeps plain records beyond the cut.

**The fix.** A mirror writes no batch that a drill may have made (`Relayed::barred_epoch`). A promotion begins a higher leader epoch. So of a topic that its source still mirrors, it takes only the epochs that it saw before it last found that topic unpromoted.
Of a drill's topic it takes only those from before the promotion. A mirror that chooses only that topic does the same if its last cut is older than the drill, and takes no further cut.

**The tests.** `a_further_standby_is_barred_from_what_a_drill_writes`, the case of this name, and `next-standby-of-only-a-drills-topic-keeps-its-records`.

**The cost.** After an election or a real promotion at a standby, its own standby gets new records only with its next plan, usually within 2 s. Each plan asks the source one or two more questions.
After a drill, its topics must still be deleted at the further standby too, which takes no cut until then. A mirror of only such a topic that begins after the promotion takes the standby for that topic's home.

**What failed.** The first attempt barred all epochs from the copy's `first_epoch` on. A copy stores its batches under its own epochs, so the further standby got no cut at all.

# next-standby-keeps-the-records-of-a-drill

**Status:** open, no time. **Kind:** B.

**Feature:** mirroring. **Title:** A standby of a standby takes a drill's records for the source's.

**What is left:** What a drill writes at a standby is copied to that one's own standby, whose forced promotion keeps it with no warning. After a drill, delete its topics there too. It takes no cut until then.

**Met:** in one fault.

**Test:** `next-standby-keeps-the-records-of-a-drill`.

**Found by:** an independent check of the work on 0.6.0.

**How it showed.** A standby has a standby of its own. The guide's drill promotes one of two topics at the first, writes a test record, and deletes the topic, which is copied again. The third site has copied the test record. It takes no cut even after the drill, and warns that its topic is the copy of an earlier one.
Both other sites are lost. The forced promotion ends with 0 and no warning. The topic has the test record, which the source never had, at the offset of one that the source had confirmed.
It breaks M1 and Q34. 0.5.0 has it too.

**The cause.** [The fix](backup-amid-a-drill-passes-for-whole.md) stops only the third site's cuts. Records arrive at once, so its mirror goes on copying a topic that has been promoted by force at its source, and nothing marks that copy as differing. A forced promotion keeps plain records beyond the cut.

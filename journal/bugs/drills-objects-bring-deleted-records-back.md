# drills-objects-bring-deleted-records-back

**Status:** fixed. **Kind:** B.

**Found by:** an independent check on real processes.

Tiering is tried out in a drill. Production deletes 80 of 100 records, has a blackout, and is told that it has forgotten that the topic was tiered. Once it was tiered, it served all 100.

**Cause.** A leader took up every object of its history below its log's start, as it must after metadata is rolled back.

**Fix.** A topic's first tier does not begin with objects of an unknown timeline whose leader epochs are a leap ahead, as an adoption makes them. The start passes them, which raises the alarm that names both causes, and they are set aside after a claim. So is one that the start only cuts. The first alarm now names the drill too.

**The tests.** `drills-objects-bring-deleted-records-back` and `drills-objects-bring-expired-records-back`.

**What failed.** We first passed over every unknown timeline. Then `forgotten-tiering-raises-an-alarm` failed: a backup of a stopped cluster forgets the timeline of its next start, so that is the usual way to forget a tiering.

A clone that was never adopted makes no leap, so its objects still pass for a forgotten tiering. That is part of [the limit](unmet-drill-passes-for-a-forgotten-past.md), and no case shows it.

**Not built.** A log could remember whether it has deleted records or only trimmed them. But a follower cannot tell which its leader has done once the metadata has forgotten the tiering, and logs of 0.4.0 have no such mark.

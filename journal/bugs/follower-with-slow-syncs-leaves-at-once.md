# follower-with-slow-syncs-leaves-at-once

**Status:** fixed. **Kind:** E.

**Found by:** a run of all the cases.

**How it showed.** `every-copy-syncs-first` often said that its slow follower had left at once. It had not: it stayed in sync while writes got REQUEST_TIMED_OUT, beside two prompt copies.

**The causes.** A leader gave a follower `follower.lag.max.ms` for each of a write's two rounds, and failed the write after 2.8 s in all. So a follower could be on time and still fail every write, unless the controller sidelined it.
The case got there because it delayed every `pwrite` of the journal's thread by 300 ms, and a sync makes several.

**The fix.** Once a write is within 250 ms of failing, its leader drops a follower that is 250 ms behind, if enough others are prompt. The case now delays only syncs, as it always said.

**The tests.** `stalls::a_follower_that_can_be_spared_makes_no_write_overdue`, which failed with syncs of 1 s, and the case `slow-journal-fails-no-write`, which has the old fault.

**The cost.** Such a partition is [short of a copy](slow-journal-costs-a-follower-its-place.md) until the follower is prompt again.

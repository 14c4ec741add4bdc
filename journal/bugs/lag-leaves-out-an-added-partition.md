# lag-leaves-out-an-added-partition

**Status:** open, no time. **Kind:** B.

**Feature:** consuming. **Title:** A stopped group's lag leaves out an added partition.

**What is left:** A stopped group's lag leaves out partitions in which it has no position, so it can read 0 while records wait.

**Met:** in one fault.

**Test:** `lag-leaves-out-an-added-partition`.

**Found by:** an independent check of 0.5.0.

**How it showed.** A topic got a second partition with 50 jobs. The command and the metrics told a lag of 0, with no unmeasured partition. It breaks Q20, Q62.

**The cause,** by reading. `Group::find_uncommitted` looks only at what members are assigned, and `Tenures::progress` only at what was opened.

**A fix to try.** Look at every partition of each topic in which the group has a position.

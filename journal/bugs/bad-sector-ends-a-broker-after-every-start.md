# bad-sector-ends-a-broker-after-every-start

**Status:** open, no time. **Kind:** C.

**Feature:** disks. **Title:** One bad sector ends a broker after every start.

**What is left:** If the last block of a segment is unreadable, a broker with many busy partitions exits after every start. Replace its disk.

**Met:** in one fault.

**Test:** `bad-sector-ends-a-broker-after-every-start`.

**Found by:** an independent check of 0.5.0.

**How it showed.** It exited with "the data disk failed", soon within a second of each start. 0.4.0 held. It breaks P36, P40, N20.

**The cause,** by reading. An unbundling appends to that block, its failure is fatal, and the checkpoint has each run do it again.

**A fix to try.** Keep the bytes in their bundle, and have the segment replaced.

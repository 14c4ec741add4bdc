# uncommitted-batch-stays-in-a-shared-file

**Status:** open, not reproduced. **Kind:** E.

**Feature:** disks. **Title:** An uncommitted batch can stay in a shared file.

**What is left:** A batch that was never committed can stay in a shared file past the deadline of an erasure.

**Met:** in rare faults.

**Found by:** an independent check of 0.5.0, which compared the list of known issues with the journal and tried the commands.

Seed 5007692 showed it. See [the seeds of 0.5.0](../seeds-of-0.5.0.md), and [rare-seeds-stall](rare-seeds-stall.md) for the seeds 581, 505849, 910006749 and 210033105.

# arriving-replica-seems-to-differ

**Status:** open, not reproduced. **Kind:** E.

**Feature:** disks. **Title:** A seed finds replicas in sync that hold different records.

**What is left:** One simulated run found two replicas in sync with different records, for 100 ms.

**Met:** in rare faults.

**Found by:** an independent check of 0.5.0, which compared the list of known issues with the journal and tried the commands.

Seed 6001558 replays at `88dcde9e`. The replica was still arriving, and its disk had 43 of the same 44 batches. That looks like a race in `expect_copies_to_agree`, which nobody else has verified. The check is unchanged.

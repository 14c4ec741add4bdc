# two-histories-still-share-an-epoch

**Status:** open, not reproduced. **Kind:** B.

**Feature:** disks. **Title:** Two histories can share a leader epoch.

**What is left:** After a recovery, two histories share a leader epoch about once in a thousand times, so that a consumer misses the truncation.

**Met:** in rare faults.

**Found by:** an independent check of 0.5.0, which compared the list of known issues with the journal and tried the commands.

It is the rest of [two-histories-one-epoch](two-histories-one-epoch.md).

# wrong-advice

**Status:** open, not reproduced. **Kind:** E.

**What is left:** After `shoal gone`, a partition whose in-sync replicas are all gone says that it waits for them.

**Met:** in rare faults.

**Found by:** an independent check of 0.3.0. It read the journal and the code.

Its other part was [a hole](carriage-returns-hide-a-files-settings.md), and is mended.

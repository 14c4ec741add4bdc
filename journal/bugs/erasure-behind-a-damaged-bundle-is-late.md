# erasure-behind-a-damaged-bundle-is-late

**Status:** open, not reproduced. **Kind:** E.

**Feature:** disks. **Title:** An erasure can miss its deadline behind a damaged bundle.

**What is left:** Behind a damaged bundle, an erasure can miss its deadline by the deadline's length.

**Met:** in rare faults.

**Found by:** an independent check of 0.5.0, which compared the list of known issues with the journal and tried the commands.

It is the rest of [damaged-bundle-stalls-an-erasure](damaged-bundle-stalls-an-erasure.md).

# old-metadata-bars-a-start

**Status:** open, not reproduced. **Kind:** C.

**Feature:** admin. **Title:** A broker can refuse to start on very old metadata.

**What is left:** A broker whose metadata is from version 9 and has a topic `__transaction_state` refuses to start, though the cluster has been raised. Empty its metadata folder.

**Met:** in rare faults.

**Found by:** an independent check of 0.5.0, which compared the list of known issues with the journal and tried the commands.

See [serving only from version 11](../oldest-cluster-version.md).

# folder-outgrows-its-records

**Status:** open, not reproduced. **Kind:** E.

**Feature:** disks. **Title:** A folder can take far more room than its records.

**What is left:** A folder once took 2.6 GB for 0.9 GB of records, and a WAL once grew without bound.

**Met:** in rare faults.

**Found by:** an independent check of 0.5.0, which compared the list of known issues with the journal and tried the commands.

Neither is traced. See [the check of several deciders](../check-of-several-deciders.md) and [that of the new store](../check-of-the-new-store.md).

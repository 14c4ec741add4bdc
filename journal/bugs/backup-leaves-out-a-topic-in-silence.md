# backup-leaves-out-a-topic-in-silence

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.3.0.

- `backup-leaves-out-a-topic-in-silence`: M4, N76. The backup's user loses Describe on one topic. The next backup, with --without-access and --keep, must tell. On 0.3.0 it says: "no backup has t now; the command ended with 0, and said '0 B copied, 0 B/s, waiting for 1 of 1 partition\nCopied 0 B in 91.6ms. Backup 2-db2c2f17 holds 0 B in 1 partition.\nDeleted 1 older backup.\n'"

**Cause, and a fix to try:** `catalog` in `mirror/src/cluster/topics.rs`. Ask by name for each topic of the last backup, and fail if denied.

**Fix:** A backup asks by name for each topic of the last one that it does not see, and fails if it is denied.

The cases above are its tests.

# backup-inherits-a-damaged-object

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.3.0.

- `backup-inherits-a-damaged-object`: A bit flips in the first backup. Three more are made from the sound cluster, and the last is restored. On 0.3.0 it says: "three later backups succeeded, and the last cannot be restored: error: cannot copy t-0: the object records/1-b9e2788f/0 is damaged"

**Cause:** An incremental backup reuses an earlier object if it exists and is long enough. After one flipped bit in the store, every later backup reports success and cannot restore that topic, though the cluster still had the records. `--keep` deletes older backups meanwhile. Only a restore finds it.

**Fix:** Each backup reads and checks every extent that it inherits, and copies a partition afresh if one is bad. That costs a reading of the whole last backup from the store in each run. The case accepted a backup that fails, and now demands that each succeeds.

The cases above are its tests.

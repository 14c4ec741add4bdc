# backup-inherits-a-damaged-object

**Status:** open, no time. **Kind:** A.

**What is left:** After one damaged object, later backups succeed and cannot be restored. `--full` copies all again.

**Met:** in one fault.

**Test:** `backup-inherits-a-damaged-object`.

**Found by:** an independent check of 0.3.0.

- `backup-inherits-a-damaged-object`: A bit flips in the first backup. Three more are made from the sound cluster, and the last is restored. On 0.3.0 it says: "three later backups succeeded, and the last cannot be restored: error: cannot copy t-0: the object records/1-b9e2788f/0 is damaged"

**Cause:** An incremental backup reuses an earlier object if it exists and is long enough. After one flipped bit in the store, every later backup reports success and cannot restore that topic, though the cluster still had the records. `--keep` deletes older backups meanwhile. Only a restore finds it.

**A fix to try:** Check reused extents by checksum, all or a share in each run, and copy the bad ones again. Prune only after that. Add `shoal backup verify`.

No fix has been tried.

# keep-deletes-the-newer-of-two-backups

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.3.0.

- `keep-deletes-the-newer-of-two-backups`: N76, M4. A backup is stalled at its end, as by a slow store, while the next begins. In the control it has ended. On 0.3.0 it says: "backup 1-48fd018a had 20 records, and the store keeps only ['1-efdaf2a2'], with 10"
- `keep-deletes-the-objects-of-a-backup-under-way`: N76, N4. A full backup is paused while two of the regular ones run. In the control those have no --keep. On 0.3.0 it says: "with four backups and --keep 48, the full one says: error: no backup was made: records/2-c3e11e66/0 is missing from STORE or is cut short, and it held records of t"

**Cause.** `Store::names` sorts by number alone. `Store::prune` assumes that a backup under way has the newest number. **Fix.** Order by the time of the cut. Give a backup under way a lease in the store.

**Fix:** Backups with one number are ordered by when they began. Objects without a manifest stay until their number is below that of the oldest backup that is kept, so those of an interrupted backup stay longer. A backup looks for its objects again after its manifest is written. One that is slower than a whole `--keep` of others still fails.

The cases above are its tests.

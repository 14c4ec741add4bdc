# torn-backup-takes-the-place-of-the-whole-one

**Status:** open, no time. **Kind:** A.

**What is left:** A backup that holds a transaction in part ends with 0, and `--keep` deletes whole ones for it.

**Met:** in one fault.

**Test:** `torn-backup-takes-the-place-of-the-whole-one`.

**Found by:** an independent check of 0.3.0.

- `torn-backup-takes-the-place-of-the-whole-one`: M8, X1, N4. A broker is down, so a commit's marker waits in a topic that needs three copies. The regular backup runs. On 0.3.0 it says: "the backup ended with 0, and is the only one left; it has ['first', 'second'] in t and ['first'] in u"

**Cause, and a fix to try:** `copy_to_a_cut` in `mirror/src/backup/making.rs`. Fail, and never prune the last whole backup.

No fix has been tried.

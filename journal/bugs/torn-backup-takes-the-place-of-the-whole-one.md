# torn-backup-takes-the-place-of-the-whole-one

**Status:** partly fixed. **Kind:** A.

**What is left:** A restore takes a torn backup if that is the newest.

**Met:** in one fault.

**Found by:** an independent check of 0.3.0.

- `torn-backup-takes-the-place-of-the-whole-one`: M8, X1, N4. A broker is down, so a commit's marker waits in a topic that needs three copies. The regular backup runs. On 0.3.0 it says: "the backup ended with 0, and is the only one left; it has ['first', 'second'] in t and ['first'] in u"

**Cause, and a fix to try:** `copy_to_a_cut` in `mirror/src/backup/making.rs`. Fail, and never prune the last whole backup.

**Fix:** A backup that may be torn ends with 1, prunes nothing, does not count for a later `--keep`, and is marked in the list. A restore still takes it if it is the newest, and warns.

The cases above are its tests.

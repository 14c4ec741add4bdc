# torn-backup-takes-the-place-of-the-whole-one

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.3.0.

**How it showed.**

- `torn-backup-takes-the-place-of-the-whole-one`: M8, X1, N4. A broker is down, so a commit's marker waits in a topic that needs three copies. The regular backup runs. On 0.3.0 it says: "the backup ended with 0, and is the only one left; it has ['first', 'second'] in t and ['first'] in u"

**The cause.** A backup without a whole cut only warned.

**The fix.** It ends with 1, prunes nothing, does not count for a later `--keep`, and is marked in the list. A restore passes over it, unless it is named.

**The tests.** The case. It now holds the marker back by a partition without a leader, asserts that, and checks the exit code, the list and what is restored.

# large-groups-stop-every-backup

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of 0.3.0.

**How it showed.**

- `large-groups-stop-every-backup`: Sixty groups have committed an offset in each of 10,000 partitions, which is a quarter of a broker's room for groups. Then a backup is made. On 0.3.0 it says: "the backup ended with 1: error: no backup was made: cannot list the groups: this cluster lacks a coordinator"
- `short-group-names-stop-every-backup`: 8,000 groups with names of four characters have each committed one offset. Then a backup is made. The control's names have eight. On 0.3.0 it says: "the backup ended with 1: error: no backup was made: cannot list the groups: this cluster lacks a coordinator"

**The cause.** The client asked about all of a broker's groups in one request.

**The fix.** It asks about 500 at a time, and again about those that an answer had no room for.

**The tests.** The cases.

# large-groups-stop-every-backup

**Status:** open, no time. **Kind:** E.

**What is left:** No backup is made if a broker has 600,000 committed offsets, or thousands of groups with very short names.

**Met:** in one fault.

**Test:** `large-groups-stop-every-backup`, `short-group-names-stop-every-backup`.

**Found by:** an independent check of 0.3.0.

- `large-groups-stop-every-backup`: Sixty groups have committed an offset in each of 10,000 partitions, which is a quarter of a broker's room for groups. Then a backup is made. On 0.3.0 it says: "the backup ended with 1: error: no backup was made: cannot list the groups: this cluster lacks a coordinator"
- `short-group-names-stop-every-backup`: 8,000 groups with names of four characters have each committed one offset. Then a backup is made. The control's names have eight. On 0.3.0 it says: "the backup ended with 1: error: no backup was made: cannot list the groups: this cluster lacks a coordinator"

- **Cause.** `Client::groups_at` asks about all of a broker's groups in one request. Past 64 MiB of answers, `Parts::is_busy` refuses the rest, every time. With short names the request has too many fields for its bytes (`kafka-codec/src/budget.rs`), and is closed. `Client::groups` drops the error.
- **Fix.** Ask in pieces, and again only about those that were refused. Keep the error.
- **Elsewhere.** The callers in find 5.

No fix has been tried.

# standby-commits-an-aborted-record

**Status:** open, no time. **Kind:** B.

**What is left:** If compaction purges a marker or a tombstone before a mirror or backup has read it, the copy commits aborted records or keeps deleted keys.

**Met:** in one fault.

**Test:** `standby-commits-an-aborted-record`, `slow-backup-commits-an-aborted-transaction`, `slow-backup-tears-a-transaction-without-a-warning`, `standby-keeps-a-deleted-key`.

**Found by:** an independent check of 0.3.0.

- `standby-commits-an-aborted-record`: A compacted topic. No mirror runs while a transaction that it has copied is aborted, and the marker is purged. On 0.3.0 it says: "a committed reader of the standby gets the aborted record"
- `slow-backup-commits-an-aborted-transaction`: M4. A backup reads a compacted topic for longer than a marker lives. The transaction was aborted before it began. In the control markers live for a day. On 0.3.0 it says: "the backup gave no warning, and a reader of committed records gets the aborted one"
- `slow-backup-tears-a-transaction-without-a-warning`: M8. A backup reads a compacted topic for longer than a tombstone lives. Meanwhile a transaction moves a key to another topic. In the control tombstones live for a day. On 0.3.0 it says: "the backup gave no warning, and the restored order is in ['open', 'closed']"
- `standby-keeps-a-deleted-key`: No mirror runs while a tombstone comes and goes. It then runs again, and later the site is lost. On 0.3.0 it says: "the mirror ended with 0, and the deleted key has its value"

**Cause:** `prepare` in `mirror/src/flow/skips.rs`; `Transactions::end`. **Aborted records become committed on a standby** (X2, M1). Gaps from retention and skips are handled, and those from compaction are not. Only `verify` or a planned promotion would notice.

No fix has been tried.

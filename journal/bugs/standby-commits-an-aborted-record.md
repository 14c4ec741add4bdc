# standby-commits-an-aborted-record

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.3.0.

**How it showed.**

- `standby-commits-an-aborted-record`: A compacted topic. No mirror runs while a transaction that it has copied is aborted, and the marker is purged. On 0.3.0 it says: "a committed reader of the standby gets the aborted record"
- `slow-backup-commits-an-aborted-transaction`: M4. A backup reads a compacted topic for longer than a marker lives. The transaction was aborted before it began. In the control markers live for a day. On 0.3.0 it says: "the backup gave no warning, and a reader of committed records gets the aborted one"
- `slow-backup-tears-a-transaction-without-a-warning`: M8. A backup reads a compacted topic for longer than a tombstone lives. Meanwhile a transaction moves a key to another topic. In the control tombstones live for a day. On 0.3.0 it says: "the backup gave no warning, and the restored order is in ['open', 'closed']"
- `standby-keeps-a-deleted-key`: No mirror runs while a tombstone comes and goes. It then runs again, and later the site is lost. On 0.3.0 it says: "the mirror ended with 0, and the deleted key has its value"

**The cause.** Compaction purged a marker or a tombstone before it was copied, and nothing judged the gap.

**The fix.** [Each gap is judged](../overtaken-copies.md). A transaction of which the source has no record left gets an abort. A backup reads the partition again, and drops the values that are gone. A mirror cannot drop one: it compares both sides, ends with 1 or warns, and notes the flaw for `status` and for a forced promotion. Such a topic must be deleted and copied again.

**The tests.** The cases, which now demand that the command succeeds or that its advice works; `running-mirror-misses-a-tombstone-in-silence`; and 5,000 seeds in `crates/mirror/src/flow/tests/overtaken.rs`.

**The cost.** A mirror reads its compacted topics on both sides at each start, and after it has met gaps. A slow backup reads them twice.

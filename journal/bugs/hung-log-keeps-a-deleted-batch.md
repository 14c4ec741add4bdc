# hung-log-keeps-a-deleted-batch

**Status:** open, no time. **Kind:** E.

**What is left:** After a write-ahead log has hung, a deleted batch can stay in a `journal-shared-*` file beyond `erasure.deadline.ms`.

**Met:** in rare faults.

**Test:** `hung-log-keeps-a-deleted-batch`.

**Found by:** an independent check of 0.3.0.

- `hung-log-keeps-a-deleted-batch`: P116, N66. The write-ahead log hangs for 50 s with five large batches, whose topic is deleted meanwhile. The power fails 4 s after the hang. The control has no hang. On 0.3.0 it says: "after twice the deadline the record is in ['journal-shared-0'], and unerased_seconds is 0.0"

**Cause, and a fix to try:** `review_erasure` in `storage/src/store/erasure.rs` ends at the checkpoint. End once the files are gone.

No fix has been tried.

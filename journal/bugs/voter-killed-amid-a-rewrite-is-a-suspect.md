# voter-killed-amid-a-rewrite-is-a-suspect

**Status:** open, not reproduced. **Kind:** E.

**What is left:** A voter that is killed just as it rewrites or cuts its metadata log counts as rebooted, so an election may wait for an absent voter.

**Met:** in rare faults.

**Found by:** an independent check of 0.3.0, by reading.

`Memo::is_honoured_by` in `crates/quorum/src/store/memo.rs` looks for the entry at which the log last ended, and the memo follows the write that removes it.

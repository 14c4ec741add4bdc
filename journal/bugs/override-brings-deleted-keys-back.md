# override-brings-deleted-keys-back

**Status:** open, not reproduced. **Kind:** B.

**What is left:** A forced leader may serve values or records that had been deleted.

**Met:** in rare faults.

**Found by:** an independent check of 0.3.0. It read the journal and the code, and no test shows this yet.

**Cause:** An override does not remind the winner of what it must compact, so a value whose tombstone is gone is served. Deleted records also return on a disk that has missed over eight elections. A skip is forgotten with the metadata.

**A fix to try:** Call `recall_promise` in overrides too. Keep skips in the logs.

# unreadable-coordinator-is-not-told

**Status:** open, no time. **Kind:** B.

**What is left:** A coordinator that cannot read its log says so in one line of the log, and not in the status.

**Met:** in rare faults.

**Test:** `unreadable-coordinator-is-not-told`.

**Found by:** an independent check of 0.3.0. It read the journal and the code.

**Cause:** `sift` in `storage/src/compaction/mod.rs`; `load` in `coordinator/src/runtime.rs`. Errors of decoding are swallowed. Such a batch stays while its tombstones go (P53). An unreadable coordinator logs one line, and the status is not told (P75).

**How it showed.** A stored commit's key was made nonsense in its segment, with a sound checksum and seal. The broker logged that it cannot read it, and was Healthy 10 s later. The case does not try compaction.

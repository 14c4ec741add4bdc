# deleted-value-never-compacted

**Status:** open, no time. **Kind:** E.

**What is left:** Nothing bounds how long a deleted key's old value stays in a compacted topic. No test is marked for this.

A pass begins only when enough of the log is dirty ([compaction](compaction.md)). No fix was tried in this round.

# promise-beyond-the-end

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of the fix of [compacted-value-returns](compacted-value-returns.md).

An independent check of [the promises to compact](compacted-value-returns.md) read that a follower whose disk is full could report a promise beyond the end of its own log. A leader does not hold a purge up for such a follower,
and a purge raised the promise in memory to its own offset, while the journal got it only as far as the end.

We found no wrong answer that follows. The purge lies below the high watermark, so a follower that ends before it is not vouched for, and the tombstones before it have no life left to begin.
The follower takes no more batches in that session, and the next session or an election takes the promise back. A follower that is copied from a purged log had such a promise too, but holds no value that it concerns.

The store by itself was wrong, though: had the log grown meanwhile, it would have written nothing when asked for that promise, and lost it in a power cut.
Now only an entry of the journal raises a promise, and never past the end. `compaction::a_log_promises_nothing_beyond_its_end_and_keeps_what_it_promises_later` failed without that. It costs nothing.

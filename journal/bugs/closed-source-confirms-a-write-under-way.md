# closed-source-confirms-a-write-under-way

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the fixes to copies.

**How it showed.** A write waited for a follower while `mirror promote` closed the source and ended with 0. The source then confirmed it, and the copy lacked it.

**The cause.** The last look compared high watermarks, which leave out what is appended and not yet committed.

**The fix.** Closing a topic begins a new epoch in each partition. A leader tells no end until all from before its epoch is committed, so the last look sees that write.

**The tests.** The case.

**The cost.** A promotion waits for a stalled follower, or until that has left the in-sync replicas.

# static-member-that-moves-during-the-first-copy-misses-records

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.3.0.

**How it showed.**

- `static-member-that-moves-during-the-first-copy-misses-records`: M2. A consumer with group.instance.id is stopped, and is started at the copy 15 s later. Another topic is still being copied. The control has no instance id. On 0.3.0 it says: "the group gets 0 of the 80 records that it had not read"
- `group-that-moves-at-once-loses-its-place`: M2. A consumer is restarted with Shoal's address, as it may "at any time after step 3". The control waits for 5 s in between. On 0.3.0 it says: "the group gets 1350 records for 1000"

**The cause.** A running group's commits waited for every partition's copy, and a consumer could be quicker than the mirror's next look.

**The fix.** Every commit is [copied at once](../two-commits.md). A broker holds a consumer's request for its commits until the mirror has copied all that the source had by then.

**The tests.** The cases, and `crates/api/tests/api/mirrored.rs`.

**The cost.** Such a request takes about a second while a mirror runs. One that comes just after the mirror's death takes about seven.

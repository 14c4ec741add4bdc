# static-member-that-moves-during-the-first-copy-misses-records

**Status:** open, no time. **Kind:** A.

**What is left:** A group that moves to a copy before its commits do misses records, or reads them again.

**Met:** in one fault.

**Test:** `static-member-that-moves-during-the-first-copy-misses-records`, `group-that-moves-at-once-loses-its-place`.

**Found by:** an independent check of 0.3.0.

- `static-member-that-moves-during-the-first-copy-misses-records`: M2. A consumer with group.instance.id is stopped, and is started at the copy 15 s later. Another topic is still being copied. The control has no instance id. On 0.3.0 it says: "the group gets 0 of the 80 records that it had not read"
- `group-that-moves-at-once-loses-its-place`: M2. A consumer is restarted with Shoal's address, as it may "at any time after step 3". The control waits for 5 s in between. On 0.3.0 it says: "the group gets 1350 records for 1000"

**Cause.** `Trailing::copy` holds a running group's commits until every partition has caught up. Once the group has a member here, no commit can be written.

**Fix.** Copy a commit that has stood still, once its own partition has reached it. Give the operator a command that moves one group and says when it may start. The guide must name that step.

No fix has been tried.

# idle-leader-keeps-a-dead-member

**Status:** fixed. **Kind:** E.

**Found by:** seed 150012227 at `c22cd685`.

Just after a blackout the controller leaves it to leaders to drop a dead replica. A new leader does that only once another follower has confirmed its log. If the partition was idle and that took over 25 ms, the leader had stopped looking by then.
The dead replica stayed in sync on record until the next write, which had to wait for the change.

A follower's first confirmation in a session now has the leader look again. With that change, applied to that moment alone, the seed passes.

**It has no script.** The one that we wrote passed without the fix, in every variant that we tried, and was dropped. Probably the follower's word that it had saved the high watermark came in the same frame there, and that has the leader look again too.

# deposed-leader-tells-too-small-a-share-lag

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.5.0.

**How it showed.** It told a lag of 0 for about 6 s, while 100 acknowledged records waited. It breaks P16, Q20.

**The cause.** `tell_extents` skips the read barrier.

**The fix.** Share groups take a log's end only from `ReplicaHandle::current_offsets`, which needs the request's arrival and passes the barrier itself. A partition that has not passed in 600 ms has no lag.
The unguarded call is now `peek_offsets`, and only a fetch uses it. `leading` still shows a high watermark without the barrier.

**The tests.** On real processes, `deposed-leader-tells-too-small-a-share-lag`. The script `a_deposed_leader_tells_no_lag` and the case failed without the fix.

**The cost.** A lag takes one more round trip among the replicas.

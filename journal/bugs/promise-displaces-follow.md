# promise-displaces-follow

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of the core.

**How it showed.** After a move of a compacted partition whose leader heard of the new epoch late, a healthy follower stayed out of sync for good, while the status said that it was catching up. One more death then stopped writes.

**The cause.** A leader keeps one message for each partition and follower that comes before its own image does. The follower's request to follow was displaced by a promise of its earlier session, which its disk had synced only then. No follower repeats that request.

**The fix.** Only the messages that open or end a session are kept (`replication/src/inbox.rs`).

**The tests.** `deletion::a_late_promise_does_not_keep_a_follower_from_its_next_session` was seen to fail without the fix. The case is `promise-displaces-follow`.

**The cost.** None.

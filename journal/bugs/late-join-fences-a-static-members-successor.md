# late-join-fences-a-static-members-successor

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of the fixes for late offsets and late starts.

**How it showed.** In `late-join-fences-a-static-members-successor` a static member is killed while its JoinGroup is under way, and is started again. The late join then ended it with FENCED_INSTANCE_ID.

**The cause.** Only a group's offsets had fences.

**The fix.** Each member has one too. A join, a removal by instance, and a heartbeat that joins, leaves or subscribes wait for their client's probe if another connection has changed that member since.

**The tests.** The case, and `crates/api/tests/api/groups/classic.rs`.

**The cost.** Up to a round trip for a member's first such request over a new connection, or at a new coordinator.

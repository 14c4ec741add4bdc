# late-heartbeat-undoes-a-later-subscription

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of the fixes for late offsets and late starts.

**How it showed.** In `late-heartbeat-undoes-a-later-subscription` Java gives its joining heartbeat up, joins over another connection, and subscribes to a second topic. The first try then took that subscription back, with no error.

**The cause.** Only a group's offsets had fences.

**The fix.** [Each member has one too](late-join-fences-a-static-members-successor.md).

**The tests.** The case, and `crates/api/tests/api/groups/late_commits.rs`.

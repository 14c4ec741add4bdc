# verify-passes-without-users-and-acls

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the first fixes after 0.3.0.

**How it showed.** A second application's user and rights were made after the first had moved, while no mirror ran. They were never copied.

**The cause.** A new run did not know what the source had gained since the last.

**The fix.** The target [notes the rights](standby-keeps-a-deleted-user.md) that were seen.

**The tests.** The case of this name.

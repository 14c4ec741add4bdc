# deposed-leader-takes-a-commit-back

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the fixes.

**How it showed.** A cut left a restored topic's leader in a minority, along with a group's coordinator. The new leader acknowledged 100 more records. A commit of 110 was confirmed, and the group stood at 10.

**The cause.** The fix of [restore-in-place-keeps-a-commit-past-the-end](restore-in-place-keeps-a-commit-past-the-end.md) took the end from any broker that believed that it led.

**The fix.** The leader's answer waits at the read barrier, like one to a client. Without an answer, the commit is told to retry.

**The tests.** The case.

**The cost.** One more round trip for a group's first commit beyond a restored end.

# deposed-leader-takes-a-commit-back

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the fixes after 0.3.0.

**How it showed.** A topic was restored with 10 records. A cut left its leader and a group's coordinator in a minority, and the new leader took 100 more. A commit of 110 was confirmed, and the group was at 10.

**The cause.** [An earlier fix](restore-in-place-keeps-a-commit-past-the-end.md) takes a commit back that lies beyond the end of a restored log. Any broker that believed that it led told its own end.

**The fix.** It tells the end only once it has been confirmed as the leader, after the question came.

**The tests.** The case.

**The cost.** A group's first commit beyond a restored end takes one more round trip, and must be retried while that partition takes no writes.

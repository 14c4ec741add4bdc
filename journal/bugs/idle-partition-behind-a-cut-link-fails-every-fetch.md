# idle-partition-behind-a-cut-link-fails-every-fetch

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of the fixes after 0.3.0.

**How it showed.** With the link between an idle topic's two copies cut, its real leader refused every fetch at the end. KafkaJS joined its group 9,986 times in a minute. No release had this: it came with the fix of [old ends](deposed-leader-tells-an-old-end.md).

**The cause.** To tell an end takes a peer's answer, and the lack of one was an error.

**The fix.** While the controller confirms the leader, such a fetch gets no end and no error.

**The tests.** The case `idle-partition-behind-a-cut-link-fails-every-fetch`, which failed before.

**The cost.** None that a user meets.

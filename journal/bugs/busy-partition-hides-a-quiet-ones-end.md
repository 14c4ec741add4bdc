# busy-partition-hides-a-quiet-ones-end

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of the fixes after 0.3.0.

**How it showed.** librdkafka read a busy partition and a quiet one whose followers were 30 ms away. It was never told the end of the quiet one. No release had this: it came with the fix of [old ends](deposed-leader-tells-an-old-end.md).

**The cause.** The busy one's records sent each answer before that end was confirmed, and the next fetch began anew.

**The fix.** Once a connection's answers have lacked an end for 2 s, the next waits for it.

**The tests.** The case `busy-partition-hides-a-quiet-ones-end`, which failed before.

**The cost.** One round trip in 2 s. While an end cannot be confirmed at all, it is 500 ms in 2.5 s.

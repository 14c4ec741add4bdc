# idle-consumers-wake-each-other

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of the fixes after 0.3.0.

**How it showed.** 300 idle consumers of the same 100 partitions took a whole core, against a fifth in 0.3.0. No release had this: it came with the fix of [old ends](deposed-leader-tells-an-old-end.md).

**The cause.** Each empty fetch waits at the read barrier, whose notice woke every cursor of that partition.

**The fix.** The barrier has a notice of its own, which wakes only the cursors that it held up. They have an index of their own: with only a flag in each cursor, the search for them still took 63 to 91% of a core on a busy machine.

**The tests.** The case `idle-consumers-wake-each-other`, which failed before.

**The cost.** None that a user meets.

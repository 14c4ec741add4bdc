# added-partitions-fail-a-send-of-kafkajs

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of [the guard of split sends](../split-sends.md), before its release.

**How it showed.** A topic grew from 6 to 9 partitions, and 5 of 80 sends failed.

**The cause.** New partitions counted as a move of leaders.

**The fix.** Only the leaders of the partitions that were there before are compared.

**The tests.** The case of this name.

**The cost.** None.

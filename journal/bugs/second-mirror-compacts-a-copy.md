# second-mirror-compacts-a-copy

**Status:** open, not reproduced. **Kind:** A.

**What is left:** If two mirrors copy one topic, and one is paused just before it makes the copy compacted while the source is changed back, the copy may compact records that the source keeps.

**Met:** in rare faults.

**Found by:** reading the fix of [stale-plan-compacts-a-copy](stale-plan-compacts-a-copy.md). No test shows this yet.

**Cause:** A mirror holds back only its own writes while it changes a copy's configs.

**A fix to try:** Let a mirror note the change first, have any other withdraw that note, and have the brokers refuse a change without its note.

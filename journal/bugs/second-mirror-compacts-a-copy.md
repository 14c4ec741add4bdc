# second-mirror-compacts-a-copy

**Status:** open, no time. **Kind:** A.

**What is left:** If two mirrors copy one topic, and one is paused just before it makes the copy compacted while the source is changed back, the copy may compact records that the source keeps.

**Met:** in rare faults.

**Test:** `second-mirror-compacts-a-copy`.

**Found by:** reading the fix of [stale-plan-compacts-a-copy](stale-plan-compacts-a-copy.md).

**How it showed.** A paused mirror's request arrived after `mirror --once` had copied 100 records of one key. The standby kept 2 of 101 records, and its promotion said nothing of that.
In one run in which both mirrors went on at once, the policy was put back after 1.7 s, and nothing had been compacted.

**Cause:** A mirror holds back only its own writes while it changes a copy's configs.

**A fix to try:** Let a mirror note the change first, have any other withdraw that note, and have the brokers refuse a change without its note.

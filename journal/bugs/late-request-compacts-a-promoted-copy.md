# late-request-compacts-a-promoted-copy

**Status:** open, no time. **Kind:** A.

**What is left:** If two mirrors copy one topic, and a paused one's request makes the copy compacted after the source was changed back, a forced promotion before any mirror's next look leaves it compacting what the source kept. Before cluster version 11 that takes no promotion.

**Met:** in rare faults.

**Test:** `late-request-compacts-a-promoted-copy`.

**Found by:** reasoning, while [its sibling](second-mirror-compacts-a-copy.md) was fixed.

**How it showed.** The promoted topic kept 2 of 101 records, and the promotion ended with 0.

**Cause:** A promoted topic goes by its own configs.

**A fix to try:** Let a mirror note the change first, have any other withdraw that note, and have the brokers refuse a change without its note. That would still leave the 2 s between another running mirror's looks.

# tiering-begins-while-the-store-is-away

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of 0.3.0.

**How it showed.** In `tiering-begins-while-the-store-is-away` a topic that had deleted records was tiered during an outage. A new consumer read nothing, and nothing expired.

**The cause.** Only a listing can tell such a gap from forgotten uploads. Until then the start was not settled, and expiry was not looked at.

**The fix.** A start that the leader had settled before stays settled. While the store is reported as failing and the tier is empty, local records expire, which closes the gap.

**The tests.** The case, and `a_topic_that_is_tiered_while_the_store_is_away_keeps_its_start_and_its_retention`.

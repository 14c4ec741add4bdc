# tiers-after-disasters

**Status:** open, no time. **Kind:** A.

**What is left:** If every broker's metadata goes back to before a move, a tiered topic's later uploads are not served, and rarely no alarm says so.

**Met:** in rare faults.

**Found by:** reading, while mending [trimmed-log-is-not-heard](trimmed-log-is-not-heard.md), which has the conditions.

It was one of three gaps. The others are in [forgotten-history-serves-leftovers](forgotten-history-serves-leftovers.md) and [stand-in-expires-early](stand-in-expires-early.md#several-in-a-row).

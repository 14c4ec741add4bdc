# tiers-after-disasters

**Status:** fixed. **Kind:** A.

**Found by:** reading, while mending [trimmed-log-is-not-heard](trimmed-log-is-not-heard.md), which has the conditions.

**How it showed.** Every broker's metadata went back to before a tiered partition moved. Its later uploads were not served, were deleted once the start had passed their offsets, and rarely no alarm said so.

**The fix.** A leader finds such objects in the store, raises an alarm, and [sets them aside](../objects-set-aside.md). The scripts are in `forgotten_uploads.rs`.

It was one of three gaps. The others are in [forgotten-history-serves-leftovers](forgotten-history-serves-leftovers.md) and [stand-in-expires-early](stand-in-expires-early.md#several-in-a-row).

# tiers-after-disasters

**Status:** open, no time. **Kind:** A.

**What is left:** A tiered topic has three gaps after disasters. If every broker's metadata goes back to before a move, later uploads are not served, and rarely no alarm says so. A log that has forgotten its history can serve records that an override gave up. If the store loses several objects in a row, spare objects with those records can expire early.

**Met:** in rare faults.

**Found by:** reading, while mending [trimmed-log-is-not-heard](trimmed-log-is-not-heard.md), [leftovers-hide-an-object](leftovers-hide-an-object.md) and [stand-in-expires-early](stand-in-expires-early.md).
Each of those has the conditions of one gap. None of the three has a test that is expected to fail.

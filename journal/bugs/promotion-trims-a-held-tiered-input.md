# promotion-trims-a-held-tiered-input

**Status:** fixed. **Kind:** A.

**Found by:** reading, while [its sibling](promotion-expires-the-input-that-was-held.md) was fixed.

**How it showed.** A group had 100 records left at a forced promotion, and 20 more were written. `retention.bytes` left 47 of them. The control, which is not tiered, kept only 37.

**The cause.** The tier counted its objects' bytes without regard for the promotion. A local log told the held records by their time of arrival, which is that of the newest record beside them.

**The fix.** Both go by the epochs. The tier counts the objects behind the promotion once, and only those have weight. A segment or an object with any held record has none.

**The tests.** The case, which also checks that the limit applies again.

**The cost.** One more listing for each leader of such a partition, and room for one more segment.

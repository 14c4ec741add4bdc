# first-writes-trim-held-input

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the fixes.

**How it showed.** `retention.bytes` was 10 MB, and 32 MB were held at a forced promotion. After 4.5 MB of new writes the group found none of its 100 orders.

**The cause.** A segment had no weight only if its newest batch had arrived before the promotion. One new batch made all the old records of the open segment count.

**The fix.** That of [its tiered sibling](promotion-trims-a-held-tiered-input.md): held records are told by their epochs, and a segment with any of them has no weight.

**The tests.** The case.

**The cost.** Room for one more segment.

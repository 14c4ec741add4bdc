# clocks-that-were-always-behind-refuse-right-timestamps

**Status:** open, no time. **Kind:** E.

**Feature:** producing. **Title:** Brokers whose clocks are all far behind refuse right timestamps.

**What is left:** If most clocks are over an hour behind when all brokers start, or have been for a week when one does, right timestamps are refused. Set the clocks, or raise `message.timestamp.after.max.ms`.

**Met:** in rare faults.

**Test:** `clocks-that-were-always-behind-refuse-right-timestamps`.

**Found by:** reading, with the fix of [right-timestamps-are-refused](right-timestamps-are-refused.md).

**How it showed.** After a blackout all clocks were two hours behind, and a right timestamp got INVALID_TIMESTAMP. At half an hour it was taken. No test waits out the week.

**Cause.** Nothing then tells such a timestamp from that of a client whose clock is ahead.

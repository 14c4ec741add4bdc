# one-note-of-flaws-takes-gigabytes

**Status:** open, no time. **Kind:** D.

**Feature:** security. **Title:** A note of flaws takes quadratic memory.

**What is left:** One request that notes thousands of a copy's flaws takes gigabytes. The first mirror after an upgrade from 0.4.0 meets a milder form, with a compacted topic of many partitions.

**Met:** under attack.

**Test:** `one-note-of-flaws-takes-gigabytes`.

**Found by:** an independent check of 0.5.0.

**How it showed.** A request of 850 KB took a broker to 2.4 GB. It breaks N111, P90.

**The cause,** by reading. `note` records the copy's whole state for each fact.

**A fix to try.** Record each flaw by itself.

# stall-of-two-seconds-demotes

**Status:** open, no time. **Kind:** E.

**Feature:** failover. **Title:** A stall of 2 s can demote a healthy broker.

**What is left:** If its links are busy, a broker that stalls for 2 s can be demoted, and all its leaders move. No record is lost.

**Met:** in one fault.

**Test:** `stall-of-two-seconds-demotes`.

**Found by:** an independent check of 0.5.0.

**How it showed.** It showed with 30% of 100 Mbit/s in use, and with 13% of 1 Gbit/s. It breaks P26.

**The cause,** by reading. `has_narrow_link` takes the stall for lasting trouble, and the backlog behind it for a queue.

**A fix to try.** Let a stall clear all evidence of slowness.

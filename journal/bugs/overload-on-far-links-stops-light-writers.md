# overload-on-far-links-stops-light-writers

**Status:** open, no time. **Kind:** E.

**Feature:** producing. **Title:** Overload on long, narrow links stops light writers.

**What is left:** If producers offer more than links with round trips of 400 ms can carry, followers are dropped, and light writers can be refused for over half a minute. Nothing is lost. Set quotas.

**Met:** in overload.

**Test:** `overload-on-far-links-stops-light-writers`.

**Found by:** an independent check of the fixes for slow networks and overload.

**How it shows.** Three brokers have uplinks of 40 Mbit/s with queues of 200 ms, and round trips of 400 ms. Stock librdkafka offers three times what they carry. In two runs of 60 s, light writers were refused 30 and 28 times, and got nothing through for 16 and 32 s.
Up to all 18 partitions lacked a copy, and 61% and 63% of the links' rate was acknowledged. The same load holds at 20 ms. Release 0.5.0 is worse, with hundreds of refusals and a partition that took no write at all.

**The likely cause,** which was read and not traced. The queue that [admission](../admission-by-delivery.md) allows, whole batches of 1 MB and TCP's recovery from drops add up to the 2.8 s after which an account is jammed or a partition stuck. That time does not grow with the round trip.

**A fix to try.** Add the measured round trips to that time, and [send batches in pieces](large-batches-outlast-narrow-links.md).

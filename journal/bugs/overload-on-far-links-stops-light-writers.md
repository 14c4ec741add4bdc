# overload-on-far-links-stops-light-writers

**Status:** open, no time. **Kind:** E.

**Feature:** producing. **Title:** Overload on long, narrow links stops light writers.

**What is left:** If producers offer more than links with round trips of 400 ms can carry, followers are dropped, and light writers can wait for 10 s or be refused. Nothing is lost. Set quotas.

**Met:** in overload.

**Test:** `overload-on-far-links-stops-light-writers`.

**Found by:** an independent check of the fixes for slow networks and overload.

**How it shows.** Three brokers have uplinks of 40 Mbit/s with queues of 200 ms, and round trips of 400 ms. Stock librdkafka offers three times what they carry. In two runs of 60 s, light writers were refused 30 and 28 times, and got nothing through for 16 and 32 s.
Up to all 18 partitions lacked a copy, and 61% and 63% of the links' rate was acknowledged. The same load holds at 20 ms. Release 0.5.0 is worse, with hundreds of refusals and a partition that took no write at all.

**The cause,** by a trace. A link that is owed three batches of 1 MB often confirms none for 2 to 3 s. We take it that TCP needs so long for one. After 2.8 s of that, the account was jammed or the partition stuck.

**What was mended.** A link whose backlog shrinks now counts as delivering, for up to 4.6 s after its last confirmation. In single runs, refusals fell from 20 and 10 to one, and the longest gap from 18 s to 10. Followers are still dropped, and half of the rate is acknowledged.
The simulator's links have no congestion control, and `so_do_they_on_far_links` passes there with or without this.

**A fix to try.** [Send batches in pieces](large-batches-outlast-narrow-links.md), between which light writes pass.

# large-batches-outlast-narrow-links

**Status:** open, no time. **Kind:** E.

**Feature:** producing. **Title:** Batches that take a link seconds are refused in overload.

**What is left:** If one batch needs over a second to reach each follower, as 1 MB does at 10 Mbit/s, overload still gets some writes refused, and light writers can wait for over 5 s. Lower the producers' `batch.size`.

**Met:** in overload.

**Test:** `nor_do_batches_that_take_a_link_seconds`.

**Found by:** the measurements of [admission by delivery](../admission-by-delivery.md), which has the figures.

**The cause.** A batch is never split on a link, so every answer and every light write waits behind a whole one, in each direction. A write has two rounds.

**A fix to try.** Send batches in pieces, between which small messages pass, and bound the backlog of all links together.

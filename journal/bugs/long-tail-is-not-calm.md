# long-tail-is-not-calm

**Status:** open, no time. **Kind:** E.

**Feature:** failover. **Title:** Round trips with a long tail cause elections.

**What is left:** If a few round trips take far longer than most, the controller changes every half minute or so with no fault.

**Met:** in one fault.

**Test:** `long-tail-is-not-calm`.

**Found by:** an independent check of 0.5.0.

**How it showed.** With a median of 60 ms and a p99 of 900, the controller changed 3 and 7 times in 150 s, and up to 4 of 18 partitions lacked a copy. It breaks P27.

**The cause,** by reading. `RoundTrip::sample` forgets a spike within about ten pings, and the quorum's waits are fixed.

**A fix to try.** Remember the longest round trips of the last minutes.

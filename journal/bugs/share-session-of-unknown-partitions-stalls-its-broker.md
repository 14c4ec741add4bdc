# share-session-of-unknown-partitions-stalls-its-broker

**Status:** fixed. **Kind:** D.

**Found by:** an independent check of 0.5.0.

**How it showed.** Each fetch of 50 bytes was answered with 92 MB, and the broker grew to 1.4 GB. It breaks P89, Q21.

**The cause.** `Sessions::admit` bounds a session only by the broker's 512 MiB.

**The fix.** A session holds at most 50,000 partitions. Unknown ones stay in it, since clients do not add a partition again that a broker had yet to hear of.

**The tests.** On real processes, `share-session-of-unknown-partitions-stalls-its-broker`. The case failed without the fix.

**The cost.** A member with more partitions at one broker gets SHARE_SESSION_LIMIT_REACHED.

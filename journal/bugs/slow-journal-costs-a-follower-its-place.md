# slow-journal-costs-a-follower-its-place

**Status:** open, no time. **Kind:** E.

**Feature:** failover. **Title:** A follower with a slow disk can leave the ISR too early.

**What is left:** A follower whose every write to a file takes 300 ms can be dropped from the ISR at the first record, although `follower.lag.max.ms` is 2.3 s. No write fails, and the partition is short of a replica meanwhile.

**Met:** in one fault.

**Test:** `slow-journal-costs-a-follower-its-place`.

**Found by:** `every-copy-syncs-first`, whose fault was then [made milder](../replaced-tests.md).

**How it showed.** The first write was acknowledged after 2.6 s, without the follower, in three runs of four.

**The cause.** The journal's thread made 12 calls of `pwrite` in that time. Besides a frame it may write zeros ahead, a commit record, the memo and a hint, all before it confirms. The write nears its limit of 2.8 s, and its leader [drops the follower sooner than fail it](follower-with-slow-syncs-leaves-at-once.md).

**What a fix needs.** Fewer calls before a confirmation. That was not tried, since restarts rely on the memo and the commit record.

**The other test.** `slow-journal-fails-no-write` has the same fault. It demands that every write is acknowledged, and none within 300 ms while that follower is in sync.

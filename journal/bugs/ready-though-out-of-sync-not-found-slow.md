# ready-though-out-of-sync-not-found-slow

**Status:** fixed. **Kind:** E.

**The bug,** since 0.5.0 and in no release. A follower with a slow disk was not found lagging while a transfer fed it.

**Found by:** the case `ready-though-out-of-sync`.

**How it showed.** With syncs of 150 ms it was not on record after 15 s, and each write to a topic for which it was in sync took about 650 ms.

**The cause.** Two peers must agree, and of three brokers the second is the one that feeds it. Each range of a transfer excused all waiting
up to 100 ms after it, even for a probe that had left earlier. Ranges had become smaller and more frequent, so probes of 300 ms counted as next to nothing.

**The fix.** If only a probe is unanswered, the excuse for later ranges begins to count once it is answered (`replication/src/link/answer_times.rs`).

**The test.** That case, which failed without the fix.

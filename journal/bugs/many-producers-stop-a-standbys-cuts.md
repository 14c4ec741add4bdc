# many-producers-stop-a-standbys-cuts

**Status:** open, no time. **Kind:** C.

**Feature:** mirroring. **Title:** Many producers stop a standby's cuts.

**What is left:** No cut comes if a broker's transactional partitions have over 100,000 producers in all, and `mirror status` still ends with 0.

**Met:** in one fault.

**Test:** `many-producers-stop-a-standbys-cuts`.

**Found by:** an independent check of 0.5.0.

**How it showed.** 270 idempotent producers on 400 partitions were enough. It breaks Q33, N84.

**The cause,** by reading. `Cluster::committing` asks about every partition that ever had a transaction in one DescribeProducers, which is refused.

**A fix to try.** Ask again for what an answer had no room for.

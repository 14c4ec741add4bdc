# many-producers-stop-a-standbys-cuts

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of 0.5.0.

**How it showed.** No cut comes if a broker's transactional partitions have over 100,000 producers in all, and `mirror status` still ends with 0. 270 idempotent producers on 400 partitions were enough. It broke Q33, N84.

**The cause.** Each round asked for the producers of every partition that had ever had an open transaction, in one request. Shoal refuses the partitions beyond 100,000 producers.

**The fix.** The mirror asks again for those that an answer had no room for, and forgets a partition 10 s after it was last seen with an open transaction.

**The tests.** The case.

**The cost.** A round still reads all producers of each partition that has transactions, and takes a round trip for each 100,000 at one leader.

# resting-follower-keeps-writes-waiting

**Status:** open, no time. **Kind:** C.

**Feature:** failover. **Title:** A follower behind a link that has flapped keeps writes waiting.

**What is left:** If a follower's link has failed twice and the other follower then dies, writes can wait for 45 s, although the link is sound again.

**Met:** in rare faults.

**Test:** `resting-follower-keeps-writes-waiting`.

**Found by:** an independent check of 0.5.0.

**How it showed.** No write was acknowledged for 38 s, with two live replicas and 100 KB to copy. It breaks P31, P115.

**The cause,** by reading. `least_hurry` sends a resting follower only what is urgent, and `Progress::hurry` calls it paced even when writes need it.

**A fix to try.** Count a follower as urgent whenever its partition lacks replicas.

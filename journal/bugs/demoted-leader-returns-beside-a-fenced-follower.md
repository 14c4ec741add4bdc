# demoted-leader-returns-beside-a-fenced-follower

**Status:** open, no time. **Kind:** E.

**Feature:** failover. **Title:** A useless leader can get its partitions back.

**What is left:** A useless leader that has made way for two restarted followers gets its partitions back if one of those is fenced before they elect, even with `auto.gone.after.ms`. Stop it, and the other leads.

**Met:** in rare faults.

**Test:** `a_demoted_leader_that_has_made_way_stays_away_if_one_follower_is_fenced`.

**Found by:** the simulator's seeds 210096501 at `11325419`, and 770008831 at `55896bb3`.

The leader received no metadata, and the follower was fenced for its lost floating address. Such a leader cannot report its log, so it [makes way only for two](demoted-leader-keeps-it.md): one alone may have an old disk.
The one follower could serve reads, and take writes only with `min.insync.replicas=1`.

We had blamed the first seed on the check, which fails only once that leader is fenced too. The wait is real, so the check is unchanged, and such a seed still fails.

**A fix to try:** A broker that is fenced only for its address could still report its log, and be the second witness.

That would mend the seeds, and not the test, whose follower dies. There the wait is the price of never losing a record: the lone follower may have an old disk, and the leader is up with every record but cannot report.

# old-voters-go-on-without-a-later-one

**Status:** partly fixed. **Kind:** A.

**What is left:** If the voters go back to snapshots while every broker that knows better is away, old replicas give offsets out again. The records are set aside, with an alarm, when their holder returns. Lost users and ACLs stay lost, and so do configs unless a late voter has them.

**Met:** in rare faults.

**Test:** `old_replicas_wait_though_no_broker_that_is_up_knows_better`.

**Found by:** an independent check of 0.3.0.

**How it showed.** In `old-voters-go-on-without-a-later-one`, two voters on snapshots and a former voter elected without the one that had replaced it. When that returned 1,200 decisions later, an old retention deleted all its 100 records, and the status was Healthy.
In `old-replicas-lead-beside-the-new-ones`, the voters went back to before a move, and the old replicas gave offset 100 out again while the new ones were up.

**The cause.** A witness was compared only with the last 1,024 entries, nothing waited for it, and what it knew was thrown away with its log.

**The fix.** [Every broker is heard after a blackout](../hearing-every-broker.md). Nothing expires until then. Elections wait for all that are up, and for the absent ones too if any has shown that decisions are lost.
The alarm comes however late the witness is, and a late voter that is sent a snapshot puts its configs back. Both cases hold.

**Why the rest stays.** While every broker that knows better is away, those that are up see what they would after a plain blackout with dead machines, which must not stop the cluster.

**The tests.** The two cases, `absentees::a_dead_broker_holds_expiry_after_a_blackout_only_until_a_disk_runs_short`, and four scripts in `lost_decisions.rs`.

**The cost.** After a blackout that a broker does not survive, leaders come up to 5 s later, and disks fill until `shoal gone` or until one runs short.

# old-voters-go-on-without-a-later-one

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.3.0.

**How it showed.** In `old-voters-go-on-without-a-later-one`, two voters on snapshots and a former voter elected without the one that had replaced it. When that returned 1,200 decisions later, an old retention deleted all its 100 records, and the status was Healthy.
In `old-replicas-lead-beside-the-new-ones`, the voters went back to before a move, and the old replicas gave offset 100 out again while the new ones were up.

**The cause.** A witness was compared only with the last 1,024 entries, nothing waited for it, and what it knew was thrown away with its log.

**The fix.** [Every broker is heard after a blackout](../hearing-every-broker.md). Nothing expires until then. Elections wait for all that are up, and for the absent ones too if any has shown that decisions are lost.
The alarm comes however late the witness is, and a late voter that is sent a snapshot puts its configs back. Both cases hold.

**The second fix.** While every broker that knew better was away, the old replicas still led. Their election now [waits while the unheard could hold a whole later ISR](../waiting-for-a-later-isr.md), and no full disk ends the wait of expiry. [One limit](voters-go-back-beside-one-dead-machine.md) remains.

**The tests.** The two cases, `old_replicas_wait_though_no_broker_that_is_up_knows_better`, `a_dead_broker_holds_expiry_after_a_blackout_however_full_a_disk_is`, and four more scripts in `lost_decisions.rs`.

**The cost.** After a blackout that a broker does not survive, leaders come up to 5 s later, and disks fill until `shoal gone`. Two dead machines in different racks stop every election until then.

# ready-though-out-of-sync

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.3.0. It read the journal and the code, and no test shows this yet.

**How it showed.** A broker got a new disk, which was slow. `/readyz` said 200 while it held a third of a topic, and the next broker's stop kept writes out for the 12 s that the case watched.

**The cause.** Any broker that was on record as lagging was ready, however far behind, since [slowness must not hold up a roll](slow-broker-fails-readiness.md).

**The fix.** Slowness excuses only a broker whose copies are level with their leaders, which take such a copy back as soon as they need it (`replication/src/replicas/nearness.rs`). A leader tells a follower that is behind its high watermark when their session begins, since the first batch may wait for a throttle. Two probes were not built: a roll of Kubernetes goes by one.

**The tests.** The case `ready-though-out-of-sync`, which failed before.

**The cost.** A roll waits for a slow broker that cannot keep up with its load. A broker that has been level once is given 20 s to be so again, as after a new link or a new leader.

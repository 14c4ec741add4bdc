# stale-plan-compacts-a-copy

**Status:** fixed. **Kind:** A.

**Found by:** reading the fix of [standby-compacts-what-the-source-keeps](standby-compacts-what-the-source-keeps.md).

**How it showed.** A topic was compacted for 3 s while the standby stood still. Of 100 records that were written after it had been changed back, the standby kept one.

**The cause.** A plan's change of configs applied, until the next plan, to records that were copied after it was planned.

**The fix.** Before a running mirror changes how a copy is compacted, it holds the topic's records back, and then asks the source again. It drops a change that the source has gone back on.

**The tests.** The case.

**The cost.** After such a change, one more request, and the topic's records may wait 2 s.

[A second mirror's plan](second-mirror-compacts-a-copy.md) was fixed later.

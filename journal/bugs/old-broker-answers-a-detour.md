# old-broker-answers-a-detour

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of the fixes after 0.3.0.

**How it showed.** In `old-broker-answers-a-detour` a coordinator stalls for 1.5 s amid an upgrade from 0.3.0, and Java's offsets then wait for 31 s.

**The cause.** [Questions go by way of a third broker too](one-cut-link-holds-readers-past-the-time-out.md) for 30 s after a lost one. A broker of 0.3.0 does not pass them on, and says that it cannot answer. The group's coordinator took the first answer.

**The fix.** It takes that answer only from the broker that it has asked as the coordinator. Partitions' leaders had always ignored it.

**The tests.** The case.

**The cost.** Behind a cut link, offsets wait 1 s to hear that the coordinator is loading.

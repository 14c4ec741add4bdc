# flood-refuses-writes

**Status:** open, tried. **Kind:** E.

**What is left:** Under a flood that is far beyond what the disks can take, writes are refused with a retriable error, and few get through. Nothing that was acknowledged is lost. Set quotas. The case `overload-refuses-nothing` is expected to fail.

**How it showed.** Producers were refused 2,500 times for too few replicas ([fairness](fairness.md)). That run has not been repeated. By reading, that error needs a follower to be fenced or full while the third copy is out of sync.
An independent check then showed a plainer refusal: with syncs of 50 ms and 200 connections that each write 500 kB, over 1,100 of 1,200 writes were answered with a time-out.

**The cause, as we believe.** A broker takes on 64 MiB of writes however slow its disks are. Once one has waited 2.8 s the leader gives up on all, and refuses the next at once.

**An attempt that failed.** We let a broker that may shed load take on only what it had answered in the last second, and 8 MiB at first. On a very busy machine, with a development build, 146 writes of the case were acknowledged where 71 had been.
It also broke `a_flood_is_shed_though_it_makes_a_disks_syncs_long`, so we took it out.

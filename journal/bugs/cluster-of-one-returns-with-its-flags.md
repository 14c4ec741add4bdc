# cluster-of-one-returns-with-its-flags

**Status:** limit. **Kind:** A.

**Feature:** disks.

**What is left:** A broker that was once alone serves as a cluster of one again, if both its device and its flags are put back to that time, it has rebooted, and no member reaches it. Delete such snapshots when the cluster grows.

**Met:** in rare faults.

**Two histories:** In one, a cluster of one loses power and restarts. In the other it grows, its whole machine is put back, and it restarts out of the others' reach. Disk, flags, memory and messages are equal, and the first must serve.

**Test:** `a_rebooted_cluster_of_one_serves_whether_or_not_it_has_since_grown`.

**Found by:** an independent check of 0.4.0, as the rest of [lone-voter-forks](lone-voter-forks.md).

The test plays both histories, and the broker is the only voter at the end of each. Only a ban on growing would end this, or an operator after every reboot of a cluster of one.
A join address that leads back to the broker itself, such as a load balancer's, counts as another's, and so has the same effect as the old flags.

Until a reboot, the machine's [memo](../heirs.md) says that the cluster went on with other voters, and the broker waits for them: `a_disk_from_a_cluster_of_one_waits_if_its_machine_remembers_the_later_voters`.

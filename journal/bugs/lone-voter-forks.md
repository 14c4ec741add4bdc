# lone-voter-forks

**Status:** limit. **Kind:** A.

**What is left:** A device that is put back to when its broker knew of no other, and whose `--join` names no other either, serves as a cluster of one if it has rebooted and no member reaches it. `a_disk_from_a_cluster_of_one_that_knows_of_nobody_waits_for_the_later_voters` shows it.

**Met:** in rare faults.

**Test:** `a_disk_from_a_cluster_of_one_that_knows_of_nobody_waits_for_the_later_voters`.

**The two histories.** In one, a cluster of one loses power and restarts. In the other it grows, its device is put back, and it restarts with the flags of a cluster of one, out of the others' reach. Disk, flags, memory and messages are equal, and the first must serve.

**Found by:** not recorded.

A cluster of one grows, and its first disk is later put back to when it knew of no other broker. If that broker's `--join` names no later voter either, it elects itself, and the metadata splits.

Its disk and its flags are then exactly those of a true cluster of one that has restarted. While no later voter reaches it, so is everything that it hears. A rule that makes it wait
makes every cluster of one wait for ever. A longer time of listening only moves the limit. [If the disk or `--join` names anybody who knows better](backup-from-when-alone.md), it does wait.

A second look found two things that this argument had left out.

- **The machine's memory.** Until a reboot, its [memo](../heirs.md) says that the cluster went on with other voters. Such a voter is now blank, and waits for them or for `--take-over`.
  `a_disk_from_a_cluster_of_one_waits_if_its_machine_remembers_the_later_voters` fails with the planted bug `lone-voter-ignores-its-memo`.
- **The birth of its file** tells [a copy](metadata-goes-back.md) from a plain restart, but not from a true cluster of one whose folder was moved. That must start with no further flag, so we do not use it here.

For a snapshot of the device after a reboot, the argument stands as it is.

A third look asked whether [witnesses](metadata-goes-back.md#witnesses) help. They do for a disk that knows of some broker without a vote, which now answers the roll call with how far the log had got. A disk that knows of nobody, and that nobody reaches, hears no witness.

A fourth look asked whether a wait or a new format would help. No format can, since the snapshot holds whatever was written. The only wait would be for an operator after every reboot of a cluster of one, which is one ordinary fault.

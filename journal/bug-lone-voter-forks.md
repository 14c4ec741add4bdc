# lone-voter-forks

**Status:** no fix possible. **Kind:** A.

**What is left:** A backup from a cluster of one, started after a reboot or on another machine, out of reach of the later voters and with no `--join` that names one, begins a second history. Give every broker a `--join` of three addresses. `a_disk_from_a_cluster_of_one_that_knows_of_nobody_waits_for_the_later_voters` is expected to fail.

**Found by:** not recorded.

A cluster of one grows, and its first disk is later put back to when it knew of no other broker. If that broker's `--join` names no later voter either, it elects itself, and the metadata splits.

Its disk and its flags are then exactly those of a true cluster of one that has restarted. While no later voter reaches it, so is everything that it hears. A rule that makes it wait
makes every cluster of one wait for ever. A longer time of listening only moves the limit. [If the disk or `--join` names anybody who knows better](bug-backup-from-when-alone.md), it does wait.

A second look found two things that this argument had left out.

- **The machine's memory.** Until a reboot, its [memo](heirs.md) says that the cluster went on with other voters. Such a voter is now blank, and waits for them or for `--take-over`.
  `a_disk_from_a_cluster_of_one_waits_if_its_machine_remembers_the_later_voters` fails with the planted bug `lone-voter-ignores-its-memo`.
- **The birth of its file** tells [a copy](bug-metadata-goes-back.md) from a plain restart, but not from a true cluster of one whose folder was moved. That must start with no further flag, so we do not use it here.

For a snapshot of the device after a reboot, the argument stands as it is.

A third look asked whether [witnesses](bug-metadata-goes-back.md#witnesses) help. They do for a disk that knows of some broker without a vote, which now answers the roll call with how far the log had got. A disk that knows of nobody, and that nobody reaches, hears no witness.

# lone-voter-forks

**Status:** no fix possible. **Kind:** A.

**What is left:** A backup from a cluster of one, started out of reach of the later voters and with no `--join` that names one, begins a second history. Give every broker a `--join` of three addresses. `a_disk_from_a_cluster_of_one_that_knows_of_nobody_waits_for_the_later_voters` shows it.

A cluster of one grows, and its first disk is later put back to when it knew of no other broker. If that broker's `--join` names no later voter either, it elects itself, and the metadata splits.

Its disk and its flags are then exactly those of a true cluster of one that has restarted. While no later voter reaches it, so is everything that it hears. A rule that makes it wait
makes every cluster of one wait for ever. A longer time of listening only moves the limit. [If the disk or `--join` names anybody who knows better](bug-backup-from-when-alone.md), it does wait.

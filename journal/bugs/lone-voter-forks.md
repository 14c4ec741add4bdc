# lone-voter-forks

**Status:** fixed. **Kind:** A.

**Found by:** not recorded.

**How it showed.** A cluster of one grew, and its first disk was later put back to when it knew of no other broker. Its `--join` named only itself. After a reboot, and out of the others' reach, it elected itself, and the metadata split.

**The cause.** A broker could grow a cluster without any change of its flags. So its old disk and its present flags were those of a true cluster of one.

**The fix.** [A broker whose `--join` names no other takes none in](../join-list-names-another.md), and does not start if its metadata names one. An old disk then [waits for those on the list](backup-from-when-alone.md). [One limit](cluster-of-one-returns-with-its-flags.md) remains.

**The tests.** `a_disk_from_a_cluster_of_one_that_knows_of_nobody_waits_for_the_later_voters` and `a_broker_whose_join_list_names_no_other_does_not_start_once_its_cluster_has_some`.

**The cost.** A cluster with a single join address needs a second one for that broker.

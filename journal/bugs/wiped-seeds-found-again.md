# wiped-seeds-found-again

**Status:** fixed. **Kind:** B.

**The fix.** Seeds that were all wiped and cut off founded a second cluster. [Founding is now a command](../founding.md). `seeds_that_are_all_wiped_and_cut_off_found_no_second_cluster` and the case `seeds-wait-for-init` hold. The rest of this page is from before, and its proof assumed that no such command was allowed.

**Found by:** the survey of `a6a1108`, among the limits that the documents admitted.

The requirements want the same command line at every start, and no format step. So a seed with an empty folder has only its flags, and what it hears. Take the first start of a new cluster, and the start of wiped seeds that no member can reach:
the flags, the folders and every message are the same in both. Whatever founds a cluster in the first founds one in the second. Listening for longer only needs a longer cut.

Only something from outside tells them apart, and that is the pin. We narrowed what can be narrowed: any call from a cluster now stops a founding ([joins-another-cluster](joins-another-cluster.md)),
and members follow a seed's name to a new address ([seed-is-replaced](seed-is-replaced.md)). An independent check showed that a member which then meets the second cluster exited with the advice to empty its own folder. That message now says how to bring the seeds back.
The two clusters have different ids, so neither ever takes the other's records or metadata.

A second look asked what else differs. A machine that has not been rebooted has the [memo](../heirs.md) of the folder that was wiped. But an operator who wipes every folder to begin anew leaves the same memo, and expects a new cluster. So the argument stands.

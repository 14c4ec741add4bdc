# joins-another-cluster

**Status:** fixed. **Kind:** B.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

A dead broker's address was given to a founder of a new cluster with the same secret. All three founders joined the old cluster, and their clients read its records.
An empty broker joined the first cluster that spoke to it.

It now joins only if its pin or its logs name that cluster, if a broker on its own list belongs to it, or if that cluster's list is the same as its own (`quorum/src/founding.rs`). To learn the list it calls back whoever called it.
Otherwise it neither joins nor founds, and its log and status name both ways out. The wait ends 10 s after the last call.

`founders_at_a_dead_seeds_address_wait_for_word_of_where_they_belong`, in `crates/quorum/tests/cluster/addresses.rs`, failed without the rule. Two tests beside it show that the wait ends, and that a wiped voter still rejoins when every seed is dead. The case holds.

**Cost.** The peers' protocol has a new answer to a call, `Founded`. A wiped broker that reaches no member on its list, and whose list differs from the members', now waits for an operator where it used to join.
An independent check met that with the lists `1`, `1,2` and `1,2,3` (the case `wiped-seed-has-a-shorter-list`). So a list that contains ours now counts too, if that cluster has our id at our address.
`a_wiped_seed_whose_list_is_part_of_the_others_rejoins_under_its_own_id` failed before that.
A new cluster cannot be founded at an address that an old one with the same secret keeps calling. If the two lists are the same, or the new one is part of the old and the broker has its old id, nothing tells that from wiped seeds, and the brokers join.

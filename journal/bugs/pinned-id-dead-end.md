# pinned-id-dead-end

**Status:** fixed. **Kind:** E.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

The runbook has the cluster's id pinned. Its steps for metadata that is gone on every broker then never founded a cluster, and nothing said why: a pinned broker rightly never founds one.

The runbook's step now removes the pin, and a pinned broker that finds no member names `SHOAL_CLUSTER_ID` in what it says that it waits for.
`a_pinned_broker_that_finds_no_member_names_the_pin`, in `crates/quorum/tests/cluster/addresses.rs`, failed without those words. The case holds. The fix costs nothing.

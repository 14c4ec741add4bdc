# own-name-is-loopback

**Status:** fixed. **Kind:** C.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

Each founder's hosts file mapped its own name to 127.0.1.1, as Debian's does, and no cluster was founded. The founder was the broker at the lowest *dialled* address, and each broker sorted the list differently.

The founder is now the one with the lowest advertised address, on which all agree. A name of `--join` that resolves to a loopback address at the broker's own port is also taken for its advertised address, so that its list equals the others'.

`founders_that_each_know_themselves_by_the_lowest_address_found_one_cluster`, in `crates/quorum/tests/cluster/addresses.rs`, failed with the old order. The case holds. The fix costs nothing.

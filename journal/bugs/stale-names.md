# stale-names

**Status:** fixed. **Kind:** C.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

All brokers restarted at new addresses, and their names followed 3 s later. The cluster never came back, since each had looked the names up once, too early.

The names are now looked up every 2 s, as [seed-is-replaced](seed-is-replaced.md) tells, with the cost. `a_seed_that_is_replaced_under_its_name_rejoins`, in `crates/quorum/tests/cluster/addresses.rs`, failed with members that ignore a change of the list.
`a_name_follows_its_machine_and_keeps_its_last_address` covers the lookup itself. The case `stale-names` failed before the fix, and holds.

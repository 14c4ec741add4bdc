# seed-name-is-gone

**Status:** fixed. **Kind:** E.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

One seed of three died, and its name went with it. A new broker never joined, since one with an empty folder waited for every name before it called anybody.

After 3 s every broker now starts with the names that it has, and goes on looking for the rest. While one is missing it may join, but it founds nothing and lets nobody else found.

`a_name_without_an_address_stops_a_founding_but_no_joining`, in `crates/quorum/tests/cluster/addresses.rs`, failed when the missing name was ignored, and `a_broker_goes_on_without_a_name_that_is_gone` covers the start. The case failed before the fix, and holds.

An independent check found a sibling: a member none of whose names resolved never started, although its folder knows its peers. It now starts after 3 s (`a_member_goes_on_without_any_name`).
That showed that a restarted lone voter did not wait for a name without an address, which may stand for a later voter. It now does, and `a_restarted_lone_voter_waits_for_a_name_that_has_no_address` failed before.

**Cost.** Such a voter waits until the name resolves, or is taken off `--join`.

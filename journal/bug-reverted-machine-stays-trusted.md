# reverted-machine-stays-trusted

**Status:** partly fixed. **Kind:** A.

**What is left:** Until a witness that remembers pings it, a reverted broker is trusted, and if it is elected just then, the records that it lacks are only set aside. Take snapshots without memory. `a_reverted_machine_is_noticed_though_every_witness_has_restarted` shows it.

A virtual machine that is put back to a snapshot with its memory goes on as the same run. It stayed trusted with an old disk, and could succeed its leader or vote in full. This was found by reading, and a script then showed it.

The process cannot know by itself, but others remember what it has forgotten. Each pong now carries a count of the run's pongs, and each ping the highest count that the witness has had.
A run that is told of more than it remembers exits. Its next run is a suspect, as after any restart.

`a_machine_that_is_reverted_with_its_memory_restarts_and_must_be_vouched_for` in `crates/sim/tests/scripts/own_word.rs` fails with the planted bug `reverted-run-goes-on`. The simulator cannot copy a process's memory,
so it starts the same incarnation on the old disk. No real virtual machine was tried. Pings and pongs have new fields, so brokers of the last version cannot run beside these.

An independent check found by reading that nothing notices while UDP is blocked, or if every witness has restarted or been seated since the revert.

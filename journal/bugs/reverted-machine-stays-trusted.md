# reverted-machine-stays-trusted

**Status:** open, no time. **Kind:** A.

**Feature:** disks. **Title:** A machine that is reverted with its memory stays trusted.

**What is left:** A machine that is reverted to a snapshot with its memory goes on as trusted, if no broker that remembers more is in reach. What it has forgotten is then lost, until a holder returns, sets it aside, and raises an alarm. Take snapshots without memory.

**Met:** in rare faults.

**Two histories:** In one, follower B is paused, and leader A dies. In the other both confirm a write, A dies, and B is put back with its memory to before that write. All that run are in the same state, and to wait for A would end all failover.

**Test:** `a_reverted_follower_gives_no_offset_out_again_and_a_holder_that_returns_keeps_its_records`.

It takes a revert with memory, every other holder away until it is dropped, and no witness or recorded count that remembers. To exit when the hypervisor's generation id changes would narrow that, and is not built.

**Found by:** the survey of `a6a1108`, by reading.

**What is fixed.** A revert loses nothing if any in-sync holder is heard before it is dropped, since [logs are then compared, and the reverted leader yields](../histories.md). Before, even a revert that was noticed at once could leave another record in an acknowledged one's place.
The scripts in `histories.rs` show that. The two histories of what is left end this entry.

## The bug, and the fixes before that

A virtual machine that is put back to a snapshot with its memory goes on as the same run. It stayed trusted with an old disk, and could succeed its leader or vote in full. This was found by reading, and a script then showed it.

The process cannot know by itself, but others remember what it has forgotten. A run that is told of more than it remembers exits, and its next run is a suspect, as after any restart.

- **The witnesses.** Each pong carries a count of the run's pongs, and each ping the highest count that the witness has had. An independent check found by reading that this fails while UDP is blocked,
  or if every witness has restarted since.
- **The metadata.** It records [how many frames each disk has synced](two-old-disks-outvote.md#the-fix). A run that finds more there than it has told of exits before its data thread sees that metadata.
  It can lead in a new epoch only by that metadata, so this needs no witness and no timing. It does not cover the run's vote.
  The controller hears the count each second, and the entry that names a leader carries all that it has heard. `the_decision_that_elects_a_broker_tells_it_how_far_its_disk_had_got` fails without that.
- **The followers.** The argument below has only two copies, but with a third the loss was the same: the reverted leader had that follower cut its log. Now a leader exits instead, if a trusted follower has more of the leader's own epoch than it has itself,
  or knows of committed records beyond the start of that epoch, with no election among restarted replicas in between (`has_forgotten` in `replication/src/leader/sessions.rs`). `a_reverted_leader_learns_of_it_from_a_follower_and_cuts_nothing` has both.
  It does not help a follower that has yet to hear that the last write was committed, or against a leader that has meanwhile appended as much again in its old epoch. The new leader may answer reads until that follower calls.

`a_machine_that_is_reverted_with_its_memory_restarts_and_must_be_vouched_for` and `a_reverted_machine_is_noticed_by_what_the_metadata_knows_of_its_disk`, in `crates/sim/tests/scripts/own_word.rs`, fail with the planted bugs
`reverted-run-goes-on` and `frames-are-not-recorded`. The simulator cannot copy a process's memory, so it starts the same incarnation on the old disk. No real virtual machine was tried.

**The rest cannot be fixed without breaking another promise.** Let A lead and B follow. In one history B is frozen, and A dies. In the other B's snapshot is taken at that moment, both acknowledge a write, A dies, and B is reverted.
If no third broker has heard of that write, all that run are in the same state in both. P23 and P6 demand that B leads in the first, and P2 that it does not in the second. To have a third broker
store something before each acknowledgement would make every write depend on the controller, which P29 rules out.

A reverted machine's monotonic clock has lost time, which others could notice. But so has that of a machine that was only paused, and the requirements demand that a stall of 2 s moves no leader, while a snapshot can be put back in less.

## Narrowed again

The metadata now [has each disk's count within 3 s](recent-rollback-is-unseen-beside-whole-metadata.md), where a restart of every voter used to lose up to 21 s of it. Three further rules were weighed and not built.

| Rule | Why not |
|---|---|
| A run is a suspect unless a witness has an unbroken count of its pongs | It would satisfy the script, but not see a snapshot and a revert between two pings. |
| A run is a suspect once its clocks part | A paused machine's do too, and a reverted one's may be set right only minutes later. |
| A third broker stores each high watermark before the acknowledgement | It would close this for replicas, but a topic of two copies would need three brokers for each write. |

**Why it is open again.** 0.5.0 called this a limit. An independent check of 0.5.0 found that no attempt shows it: where two histories look the same, a broker can still refuse, wait or keep the data. Exit when the hypervisor's generation id changes.

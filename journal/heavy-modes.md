# Testing the modes of a heavy load

## The problem

Under real load a broker takes its turns in pairs, and no test ever made it do so. We knew because a planted bug, which
acknowledged unsynced writes in a turn that only sends, passed every fault test and 2,000 seeds, and then lost 357 records
under 200 producers and a slow disk. A folder sync that did nothing passed as well.

Line coverage of 2,000 seeds showed how the first could happen. They ran 98% of `replication`, and the 25 lines that were left
held the whole of the paired turns. They also never trimmed the metadata log, closed a journal frame for its size, opened a
fetch session, or rebalanced a group. A high percentage had hidden the very lines that production runs most.

## Reaching the modes

| Option | |
|---|---|
| A heavy load in the simulator | Not tried. Gathering needs about 2,000 requests a second at one broker, and a seed has some 70 records a second in all. |
| A struct of limits, passed down as `storage::Limits` is | Not tried beyond storage. It would add a parameter to constructors in five crates, for values that no broker ever changes. |
| **Thresholds, declared where they are used** | Chosen. `threshold!(name, usual, lowest)` is a constant in a release build. With debug assertions it reads a table that belongs to the thread, and the simulator fills that from the seed. |

The price is a hidden input to code that otherwise has none. It is set once before a run, so one seed still gives one trace.

A seed lowers none, a fifth, half or nine tenths of the thresholds, each to between one and eight times its lowest value. A low
threshold can hide what lies behind another, so we do not always lower all. Half the seeds also multiply each storage limit by a
factor of its own, and most draw `gather.max.us`. The simulated data thread now sleeps out its pace as the server's does, hears
nothing meanwhile, and now and then oversleeps or skips the sleep.

Lowering thresholds cost nothing that we could measure: 400 seeds took 3.5 s on eight threads before and after. With the group
members, the fetch sessions and the check of disks below, 2,000 seeds took 19 s. The machine was shared, so these times are rough.

## Knowing that they are reached

`mark!` names a mode where the code enters it, and CI fails if no seed reaches one. The linker gathers the names (through the
`inventory` crate), so a mark that is never reached is still known, and there is no list to keep. We wanted marks rather than a
floor on line coverage, because the floor would have been met.

In 2,000 seeds there are now 1.4 million turns that only send, 45,000 full link windows, 29,000 turns that hold producers back,
5,000 rewrites of the metadata log, and 1,100 times that a voter is too far behind for appends.

A mark must be common to be of use. One for a drained broker that is forgotten was reached 3 times in 2,000 seeds, so it would have
failed CI by chance. That path has a script instead.

Marks say nothing of real processes, so a broker also counts its modes in five metrics. The fault tests in `heavy.rs` wait until
those grow, and only then cut the power. Two limits remain. The crowd of 200 producers runs with `gather.max.us=10000`, since the
default gathers only at a rate that would starve the tests beside it. And the loop devices have no write cache to lose.

## Seeing an early acknowledgement

Entering the mode is not enough, because an early acknowledgement loses nothing unless all copies lose power in that moment. So at
one acknowledgement in a hundred, the simulator copies the disk of each trusted replica, cuts the copy's power, recovers it, and
demands the record. This check first drew from the run's own dice, which changed the course of an unrelated script. It now has its own.

## Folder syncs

We removed each of the five calls of `sync_names` in turn. The simulator caught four, and two of those by the check above.
The fifth is a voter's start after its last run was killed between a rename and its sync, and it now has a test of its own.

No test could catch a real disk whose sync does nothing. The simulator does not run that code, and in a fault test some later sync
saves the names anyway, since ext4 commits them together. `syncs.rs` therefore cuts the power of a real file system directly after
each kind of sync, without a broker.

## Groups

Simulated members come, go, stall and return as zombies, in both protocols and with or without a static name. The checks use only
what members were told:

- No coordinator accepts a heartbeat or a commit from a partition's old owner, once it has confirmed the partition to a new one.
- Generations never go back, each has one leader, and a member gets the assignment of its own generation.
- A member that keeps its time-outs is never expelled, whatever befalls the coordinators.
- Committed offsets never go back, and after the storm the members own every partition exactly once.

They found no bug in the coordinator. The one failure (in 20,000 seeds) was the simulated member's, which did not repeat its
subscription after a lost answer. The simulator does not let a heartbeat arrive after its sender has given up on it, since neither
protocol could tell it from a new one. On real processes, a group of librdkafka consumers in each protocol loses its coordinator to
a kill, a cut and a blackout, each just as a member joins.

## What this found

- **Two controllers in one term,** when a voter is replaced and one disk is wiped. See
  [forgetful-voters](forgetful-voters.md#from-two-voters-to-three). No threshold was needed for it in the end, only other seeds.
- **A coordinator whose clock was a week ahead swept away a group's offsets.** No run had lasted the ten minutes until a sweep.
- **A leader that got no metadata and reached no follower was never replaced.** It knew of no controller, so it dropped its own
  resignation. Now it sends such requests through the voters. No seed found this: we met it while writing a script for one of the
  paths below, whose first version had passed without reaching its line. A planted bug showed that.

## What coverage found

We built with `-C instrument-coverage -C llvm-args=-runtime-counter-relocation`, and put `%c` in `LLVM_PROFILE_FILE` so that killed
brokers count too. The figures are percentages of lines, without the tests' own, and date from when thresholds were introduced.

| Crate | 2,000 seeds, before | 2,000 seeds, after | With all other tests |
|---|--:|--:|--:|
| `replication` | 98.2 | 98.9 | 99.6 |
| `storage` | 97.3 | 97.7 | 99.6 |
| `quorum` | 95.8 | 96.1 | 99.6 |
| `controller` | 88.6 | 89.6 | 98.6 |
| `membership` | 99.9 | 99.9 | 100 |
| `node` | 92.5 | 92.6 | 98.1 |
| `groups` | 29.5 | 88.6 | 98.9 |
| `api` | 54.9 | 61.3 | 98.1 |
| `server` | 0 | 0 | 97.1 |

We read every line that nothing ran. These are paths that production takes, and each now has a test. None of them hid a bug.

- A deposed leader that is asked for an offset past its end, and cannot confirm that it leads. The second promise rests on this.
- The refusal to let a client write to, delete or grow the topic of the groups.
- A list of groups while the coordinator is loading, and a list of reassignments while one is under way.
- A drained broker that was forgotten during a pause.
- A cluster on IPv6.
- A listener that is out of file descriptors.

These are still run by no test:

- A follower that began at a leader's log start offset, and later has no epoch in common with another leader.
- Two processes with one id: the exit of the one that is displaced, and of the one whose rival answers only a knock.
- A stop that must wait for its sockets to drain, and a producer that hangs up while it waits for room.
- The overflow of most bounded queues outside the data path: verdicts, admin requests, messages to a peer, handshakes, postmarks.
- A group that is full, a groups' log of a newer format, a heartbeat of version 0 without a member id, and the settings of a
  single broker.
- A read error during recovery, and about thirty refusals of malformed or misplaced requests.

The seeds alone still never look up an offset by time, bump a producer's epoch, or write to several partitions in one request. Other
tests do all three, but only the last under faults.

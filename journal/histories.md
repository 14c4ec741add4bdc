# Logs carry their history, and leader epochs never fall

## The problem

As in Kafka, two logs counted as equal up to any offset at which they had the same leader epoch. That holds only while no epoch is given out twice, and no leader writes an offset twice. An independent check of `cfeff3c` broke both.

| Fault | What it saw |
|---|---|
| Four brokers of five are put back to a backup, and a partition is added again | [A hundred acknowledged records turned into others](bugs/two-histories-one-epoch.md), in four runs of four. We had reckoned with one in a thousand. |
| A leader is reverted with its memory, takes one record, and exits | In the simulator [it was vouched for](bugs/reverted-machine-stays-trusted.md) with that record in an acknowledged one's place, and no alarm. |
| A rolling restart, and then a topic is made again | librdkafka [read 0 of 80 records](bugs/restore-strands-consumers.md), since it ignores a lower epoch than it has seen. |
| A log is dropped or emptied without being compared | The metadata had to guess whether it held lost records, and [raised false alarms](bugs/false-loss-alarms.md). |

The random leap of epochs, which was the guard against the first, had made the third worse. One number had two jobs: to name a history, and to rise for clients. Now each job has its own.

## The options

| Option | Outcome |
|---|---|
| Leap by a random count of epochs | The old design. A new partition draws no leap, and half of all restores lower the epoch. |
| Count timelines, as Postgres does | Not built. A restore puts any counter back. |
| Chain a hash through the batches | Not built. Each copy compacts in its own time, so no chain survives. |
| Epochs from the date alone | Right for clients. But a wrong clock could then mix two logs. |
| Note the run that wrote each epoch | Ends the first fault. A revert with memory keeps the run's name, so it does not end the second. |
| A leader exits if a follower knows of a later commit | Failed in a prototype: the other record stayed. |
| Send the whole uncommitted tail again in each session | Worked in that prototype, with a cut in place of a comparison. The model shows that such a cut leaves a single copy at each failover. |
| **Note the run, and compare the checksums of the tail** | Chosen. |

## The rules

A *reign* is one epoch of one run, and a log's *history* is its table of them (`storage/src/log/epochs.rs`).

| Rule | Steps in which the model breaks without it |
|---|--:|
| Logs share an epoch only if the same run wrote it in both. | 11 |
| The history outlasts the records, and a new copy is sent all of it. | 11 |
| A session begins by comparing the batches above the follower's high watermark, | 7 |
| or above the leader's if that is lower, | 8 |
| and the last committed batch of a follower that is out of sync. | 12 |
| A leader yields to a follower that has the stamp of its own epoch, and a record that it lacks. | 6 |

A leader also yields to an in-sync follower that knows of a later commit, unless an election has given those records up. It clears its stamp and exits, so that it cannot win again. The follower cuts only from the first batch that differs.
The model (`crates/model/src/histories`) needs each of these too. With all of them it holds in 182,177 states of a revert, 238,547 of a revert and a blackout, and 185,102 of a restore.

The log of a removed replica is compared likewise, through the control planes, since the two brokers may have no link (`replication/src/inquiry.rs`). That replaced the leaders' reports after a take-over, and the lineage's list of absentees.
The lineage now decides only whether an uncommitted tail is worth a file, and where a leader does not know its own history.

For clients, a new partition begins above every epoch of a deleted one. An election among restarted replicas takes at least the date, in units of 4 s, but no more than half of all epochs. A clock that is behind can so strand a consumer after a restore, but cannot mix logs.

## What it costs

- About 20 bytes of each checkpoint for a reign. A log keeps 1,000 whose records are all deleted, and [all of them while a broker is away](deletions-kept-twice.md).
- A few bytes in a session's opening for each uncommitted batch. A follower that is out of sync, or whose tail is not in memory, takes one more round trip and a read at each end.
- Nothing on the path of a write. The effect on a failover's time was not measured by itself.
- The change added 927 lines and deleted 789, with its tests.

## What the seeds found

The simulator now reverts machines and restores clusters (`sim/src/chaos/second_lives.rs`), and demands that all copies then hold the same bytes.

- A reverted leader's followers were replaced. Their logs had its reign, and were dropped with a record that it had written over. A removed log now shows its last committed batch too.
- A DeleteRecords in a restored cluster took the records of the lost history, which had the same epoch. No floor now applies to a log that is out of sync, until it has been compared.
- A reverted machine gives out producer ids again, and may tell a producer of a gap, with a retriable error. [A retry is told by its records](bugs/other-contents-pass-for-a-retry.md), so one producer's batch does not pass for the other's.
- A reverted leader gave a latest offset from the past. Its followers had said that the metadata was unchanged, just before their logs showed what it lacked. For such answers a follower now counts only once its log has been compared on that link.
- We had thought that only a revert makes a leader yield. So does an old disk with a longer history that was given up, if it wins while the better disk is not mounted. Yielding saves the records there too.

## Comparing on a disk whose reads hang

A broker that was demoted for its reads was needed again, and writes stopped for good. A write had been under way when it lost the leadership. It had evicted that batch, and the new leader waited to be shown it.
The script for this failed at one commit and passed at the next, which had only dealt it other dice. Started at 120 other moments it failed at 2, so the newer changes that we first suspected were not at fault.

| Option | Why not |
|---|---|
| Skip the comparison | It is the only guard against a reverted machine |
| Have the follower cut what it cannot show | For a moment, acknowledged records would have one copy |
| Evict nothing above the high watermark | The memory for tails would have no bound |

So a tail keeps the fingerprints of the batches that it evicts before they are committed: 24 bytes each, for 1,024 at most. A log that evicts only committed batches allocates nothing.
Both failures are gone, and `stalls::a_follower_whose_reads_hang_shows_the_writes_that_were_under_way` fails without the change.

A checkpoint [keeps them through a restart](bugs/hung-reads-stall-a-comparison.md). The disk is still read if more batches were under way, or if it evicted a batch as committed that the other side knows neither as committed nor by its pair.

## Wrong guesses

The model first assumed only that the last holder of an *acknowledged* record is heard before it is dropped. It then lost, in 8 steps, a record that had been read but not yet acknowledged. That is the same [limit](bugs/reverted-machine-stays-trusted.md), and the assumption now names both.
Beyond it the model still demands that copies agree and that alarms are exact, which holds in 182,639 states.

Records of format 8 and earlier name no writer, so two histories that met before the upgrade are told apart only by their last batches.

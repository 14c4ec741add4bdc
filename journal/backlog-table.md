# Every row of old data beside Kafka, and what bounds those that miss

**The problem.** The rows of reading, moving and compacting had run at one size, on several days and builds, and often without Kafka. This has both sizes, and how each ran, on [the mended rig](backlog-rig.md).

## What ran

Each figure is of three runs in one cluster. The two systems had a cluster each, so their runs did not alternate. Consumers and live writers were Java's and librdkafka's, and the old data was written by Java.

To save time, two or three clusters ran side by side, each on 8 to 16 of its 32 cores. Only one used the disk, and the others kept their data in memory, where a sync costs nothing. The busy machine had load averages of 65 to 300.

| Machine | Build | On the disk | In memory |
|---|---|---|---|
| Quiet | `21a44ac3` | Both systems: `replay-*`, `compact-mixed`. Shoal: `alone`, `alone-zones`, `alone-far`, `full-zones`, `rebuild`, `rebuild-full` | Both: `behind*`, `crowd`, `away`. Kafka: `alone`, `alone-zones`, the large `full-zones`, and the small `alone-far`, `rebuild` and `leaders` |
| Busy | shortly before that | Both: `compact-live` | Both: `owed`, `lines`. Shoal: `leaders` |
| Busy | `2494966a` | Both: `drain`. Shoal: `alone`, `alone-zones`, `alone-far`, `full*` | Kafka's other rebuilds; both systems' `leaders` at 200 partitions |

**Not run.** Kafka's large `alone-far` and `rebuild` ran out of time three times, twice before any result: 3.7 million one-record requests must be written first. Kafka could not open 20,000 partitions, since the machine allows a process 20,000 files.
`rebuild-zones`, `rebuild-far`, `alone-one`, `compact`, `lines-zones` and the rows of other subjects were not timed.

## The small size

| | | Java: Shoal | Kafka | librdkafka: Shoal | Kafka |
|---|---|--:|--:|--:|--:|
| `replay-100`, 100 MB | MB a second | 344 to 376 | 356 to 519 | 566 to 1,024 | 623 to 781 |
| | CPU seconds a GB | 1.4 to 1.7 | 3.6 to 4.5 | 0.7 to 1.5 | 2.8 to 6.3 |
| | Writers' p99, in times its usual value | 0.5 to 0.9 | 0.4 to 1.7 | 0.7 to 2.0 | 0.4 to 1.4 |
| `replay-1000` | MB a second | 264 to 350 | 272 to 303 | 673 to 907 | 424 to 463 |
| | CPU seconds a GB | 2.4 to 2.9 | 5.3 to 7.6 | 1.6 to 2.7 | 4.9 to 6.4 |
| | Writers' p99 | 0.6 to 1.1 | 2.0 to 3.3 | 1.0 to 1.8 | 1.3 to 2.9 |
| `behind` | MB a second | 185 to 216 | 429 to 496 | 263 to 290 | 474 to 617 |
| `behind-far` | | 212 to 221 | 400 to 441 | 277 to 290 | 406 to 499 |
| `behind-20` | | 417 to 467 | 433 to 552 | 796 to 840 | 734 to 827 |
| `crowd`, 200 MB | The longest wait, in seconds | 0.15 | 0.14 to 0.19 | 0.14 to 0.15 | 0.15 to 0.18 |
| `owed`, 300,000 keys | The same | 0.02 to 0.03 | 0.02 to 0.09 | 0.05 | 0.05 to 0.09 |
| `owed`, 3 million | | 0.01 to 0.02 | 0.02 to 0.05 | 0.40 to 0.59 | 0.03 to 0.56 |

The small replays flatter us. From 13 to 76% of the bytes were still in our memory, Kafka's compilers were still at work, and the usual p99 was 9 to 12 ms. In the large `owed`, Kafka served all old values and Shoal none, and librdkafka's half second is probably the rig's own check of that gap.

| | | Shoal | Kafka |
|---|---|--:|--:|
| `alone`, `alone-zones`, `alone-far`: 100 MB | MB a second | 424 to 572; 450 to 485; 69 to 85 | 15 to 208; 16; 16 |
| `full`, `full-zones`, `full-far` | | 497 to 589; 393 to 427; 57 to 73 | 23; 16 to 23; 24 to 26 |
| `rebuild`, `rebuild-full` | | 48 to 63; 100 to 163 | 17; 26 to 27 |
| | Writers' p99, in times its usual value | 0.9 to 5.0; 0.7 to 6.5 | 1.2 to 1.9; 0.9 to 1.6 |
| `away`: 2.2 s, and Kafka 5.3 | Seconds | 2.7 to 5.2 | 3.7 to 6.7 |
| `drain`: 200 replicas | | 3.3, 0.4, 0.4 | 1.5 to 2.3 |
| `leaders`: 200 partitions; 2,000 | | 4.0; 8.2 to 8.3 | 2.1 to 3.7; 0.5 to 3.2 |
| `compact-live`: 300,000 keys | | 1.2 to 4.5 | 0.8 to 1.3 |
| `lines`: 200,000, plain and keyed | `shoal produce`, and kcat to Shoal | 0.14 to 0.20; 0.16 to 0.27 | kcat: 0.23 to 1.1 |
| `lines`: 2 million | | 0.9 to 1.2; 1.3 to 2.3 | kcat: 1.5 to 2.7 |

**Kafka's rates of rebuilding understate its copying.** It got 100 MB in a quarter of a second, and was then not in sync for four more, which we did not trace. Its timer for returning leaders was 3 s in place of 300.
One drain in about four takes 2 to 4 s more, at either size. We did not trace that either, but a broker must serve for 3 s before it is given leaders.

## What bounds the rows that miss

- **`behind`** is at its roofline. A megabyte takes Kafka 1.0 ms with librdkafka and 1.4 with Java, and us 3.4 and 3.9, of which the [barrier's](read-barrier.md) round trip is over 2. We looked again for a way round.
  A lease on a range would let a dead leader block deletions. Sending more than `max.partition.fetch.bytes` would meet the goal, and break the client's limit.
- **A replay's CPU** is a little above Kafka's, and not half of it. Earlier figures in our favour were of a Kafka that was cold, or whose consumer slept. This is where ours goes, in seconds a GB on the busy machine:

  | | Readers' threads | Sockets | Data thread | Control thread | In the profile |
  |---|--:|--:|--:|--:|---|
  | `replay-100` | 0.92 | 0.43 | 0.23 | 0.10 | `pread` 36%, of which the copy is 7; zeroing 3%; the checksum 2% |
  | `replay-1000` | 1.64 | 0.49 | 0.31 | 0.11 | `writev` 30%; filling the page cache 18%; `pread` 8% |

  All but the readers' threads is already about half. [Reading past the page cache](sparing-writers.md#what-lost) gave 0.9 to 1.2, which is Kafka's figure, and would make each further group read the device again. We left it out again.
- **A rebuild across zones** was held back by [the follower's own turns](syncs-first.md#what-it-came-to), and not by the wire. Four or eight connections gave 765 to 1,006 MB a second but for one run, where two gave 881 and 917. BBR and CUBIC were alike.
  On the quiet machine, before the cure, the large `alone`, `alone-zones`, `alone-far` and `full-zones` gave 620 to 741, 517 to 524, 307 to 320 and 870 to 940. The cure has run only on the busy one, whose disk gave anything from 225 to 860 to the rig's probe.
- **At 40 ms** no byte comes for 0.25 s, and then 100 MB a second for a second, while the kernel's receive buffers grow. With a default buffer of 1 MB that second went away, and a GB took 1.6 s. A fixed buffer would stop the growing, so we set none.
- **Writers' p99** has [its own entry](syncs-first.md).

## A false alarm

Two drains failed because librdkafka reported a success without an offset. Its log shows why: a later batch had succeeded, which tells it that the earlier one was stored. All nine such records of a further run were read back at their places, and the rig now checks just that.

## The large size

These figures are of 0.3.0.

### Reading

Three brokers share 8 to 16 cores of an AMD EPYC and its disk, as do Kafka 4.4's. Up to two other rows ran on its other cores, and the systems did not take turns. Each range is of three reads, and every record is checked. `cargo xtask backlog target/release/shoal kafka --rows ROW` repeats a row, and `--set tls=true` encrypts it.
The last four had their data in memory.

| Row | | Java: Shoal | Kafka | librdkafka: Shoal | Kafka | Goal |
|---|---|--:|--:|--:|--:|---|
| `replay-100`: 1 GB of 100 partitions, from the disk | MB a second | 671 to 708 | 646 to 700 | 1,315 to 1,454 | 1,067 to 1,167 | Kafka's: met, but for Java's worst read |
| | CPU seconds a GB | 1.3 to 1.4 | 1.2 to 1.3 | 1.3 to 1.4 | 1.0 to 1.1 | Half: missed |
| | Bytes read for each served | 1.0 | 1.15 | 1.0 | 1.15 | 1.2: met |
| | MB a second beside writers | 579 to 603 | 644 to 737 | 964 to 1,002 | 1,092 to 1,272 | Kafka's: missed |
| | Their p99 in ms; usually 3.3, and Kafka's 7 | 4.8 to 5.4 | 5.4 to 13 | 7.3 to 15 | 12 to 26 | 1.5 times: missed |
| `replay-1000`: 1,000 partitions | MB a second | 551 to 569 | 569 to 624 | 1,225 to 1,304 | 1,195 to 1,349 | Kafka's: missed with Java |
| | CPU seconds a GB | 1.6 to 1.8 | 1.3 to 2.4 | 1.8 | 1.1 to 1.5 | Half: missed |
| | Bytes read for each served | 1.0 | 1.0 | 1.0 | 1.0 | 1.2: met |
| | MB a second beside writers | 420 to 444 | 550 to 626 | 632 to 716 | 1,043 to 1,113 | Kafka's: missed |
| | Their p99 in ms; usually 3.1, and Kafka's 50 | 4.5 to 6.9 | 41 to 53 | 10 to 12 | 45 to 85 | 1.5 times: missed |
| `behind`: 1 GB of one partition, zones 2 ms apart | MB a second | 245 to 258 | 669 to 746 | 292 to 297 | 881 to 1,094 | 0.7 of Kafka's: missed |
| `behind-far`: one follower is 40 ms away | MB a second | 245 to 261 | 648 to 707 | 284 to 300 | 792 to 960 | 0.7 of the row above: met |
| `behind-20`: 20 partitions | MB a second | 534 to 624 | 606 to 731 | 1,093 to 1,165 | 1,163 to 1,219 | Kafka's: missed |
| `crowd`: 16 consumers of 2 GB on a slowed disk, beside writers | The longest wait, in seconds | 0.08 to 0.09 | 0.10 to 0.13 | 0.08 | 0.09 to 0.20 | 0.2: met |
| | MB a second, in all | 164 to 165 | 304 to 316 | 166 to 167 | 340 to 342 | |
| | Of the slowest consumer | 10 | 12 to 15 | 10 | 14 to 17 | A fair share: met |

### Catching up

`cargo xtask backlog target/release/shoal kafka --rows ROW` repeats a row. The brokers share one AMD EPYC and its disk, and every record is read back. A range is of three runs. Rows ran side by side, and the systems did not take turns.
Kafka 4.4 rebuilt in memory. Its rates are low partly because it took about 4 s to be in sync, however little it lacked.

| Row | What | Machine | Shoal | Kafka | Goal |
|---|---|---|--:|--:|---|
| `full` | A wiped broker gets 1 GB of large batches: MB a second | busy | 1,073 to 1,287 | 233 to 250 | 80% of the disk's 1,750 when quiet: not shown |
| `full-zones` | 2 ms away | busy | 846 to 1,256, in six runs | 58 to 62, when quiet | Not shown |
| `full-far` | 40 ms away | busy | 367 to 476 | 89 to 106 | Missed |
| `alone` | One-record batches | busy | 536 to 1,328, in six runs | 156 to 162, when quiet | Not shown |
| `alone-zones` | 2 ms away | busy | 1,003 to 1,096 | 155 to 163, when quiet | Not shown |
| `alone-far` | 40 ms away | busy | 240 to 463 | not run | Missed |
| `rebuild` | `alone` beside writers | quiet | 144 to 187 | not run | |
| `rebuild-full` | `full-zones` beside writers | quiet | 169 to 250 | 54 to 57, when busy | |
| `away` | A follower 40 ms away misses 20 s of 30 MB a second: seconds | quiet, in memory | 4.7 to 6.5 | 17 to 18, after 23 | Less than it was away: met, but not at a tenth of the size |
| `away-busy` | It misses 8.3 s, and one write in four takes 40 ms | busy, in memory | 5.2 to 10.2 | not run | Missed in two runs |
| `drain` | 2,000 small replicas move: seconds | busy | 1.1 to 1.2, and in an earlier run 4.3 | 6.9 to 10 | Half of Kafka's median: met |
| `leaders` | A restarted broker leads its third of 20,000 partitions again: seconds | busy, in memory | 10.1 to 10.4 | could not run | 15 s: met. With a tenth as many, Kafka is quicker. |

New connections take over a second to reach their speed at 40 ms. So a follower that was away for only 2.2 s needed 2.7 to 5.2 s.

**A rebuild can slow live writers by more than the goal of 1.5 times.** Their p99 was 1.2 to 4.3 times its usual value in `rebuild`, and 1.1 to 2.6 times in `rebuild-full`. In each, two runs of three met the goal. In `drain` it was 1.2 to 1.4 times.

### Compaction

One cold partition had two records of 50 bytes for each key on average, with uneven keys in any order. Other measurements had the other cores of the AMD EPYC, and the systems did not take turns. A range is of three runs, each timed from the pass's first read.

| Keys | | Seconds | Written | Old values removed | The broker's memory |
|--:|---|--:|--:|--:|--:|
| 1 million | Shoal | 0.8 to 0.9 | 128 MB | all | 65 to 84 MB |
| | Kafka 4.4 | 1.8 to 2.2 | 135 MB | all | 1,200 MB |
| 10 million | Shoal | 7.8 to 10.4 | 1,145 to 1,202 MB | all | 70 to 77 MB |
| | Kafka 4.4 | 32 to 33 | 1,743 MB | all | 1,225 MB |

Kafka's memory includes its fixed heap of 1 GB. `cargo xtask backlog target/release/shoal kafka --rows compact-mixed` repeats this.

Beside writers a pass [gives way](../docs/internals/design.md#reads), and is slower than Kafka's. Three copies of 3 million keys on one busy disk took 8.8 to 13 s, against 7 (`compact-live`).
Writers' p99 was 1.2 to 1.5 times its usual value in two runs, and 400 ms in the third.

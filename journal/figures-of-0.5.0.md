# The figures of 0.5.0, and the guard

## The guard

`cargo xtask capacity` was to hold each release against the last. It took three hours, and never ran whole. `cargo xtask guard` replaces its comparison.

| Question | Chosen | Not chosen |
|---|---|---|
| Turns | Two, in opposite orders. They took 24 minutes, and the builds 4. | Three would take 36. |
| A loss | The median is a fifth worse, and worse than every old run | Medians alone: one build's runs on [a disk of two speeds](flood.md#the-disk-has-two-speeds) differ by more. |
| A row without figures | Fails | Skipping it would let a broken rig pass. |

Seven changes to the verdict each made its unit test fail. Two runs are few, and the duel's waits are whole milliseconds, so one noisy run can fail a row.

## Its run for the release failed

`2d7ef44d` took two turns with 0.4.0, as two calls for each turn on one record. That commit lacks the last changes to the store, and [the fix of a stall in memory](headline-of-0.5.0.md#eight-cores-a-stall-while-the-wal-grows).
The machine had 32 AMD EPYC cores and ran nothing else. Its host kept them waiting for 157 and 86 s in the duel's turns, and for 385 and 3 s in those of the other rows. No write failed, and no check found anything.

| Row | Figure | 0.4.0 | `2d7ef44d` |
|---|---|--:|--:|
| `lone` | Mean; p99, ms | 2.74, 3.00; 8, 8 | 3.32, 2.26; **13**, 8 |
| `paced-150` | Median; p99, ms | 17, 871; 4,326, 7,372 | 10, 9; 808, 2,708 |
| | Cores a broker | 0.51, 0.45 | 0.53, 0.50 |
| `flood` | Written; read, MB/s | 199, 130; 2,974, 3,565 | 214, 196; 3,194, 3,573 |
| | CPU seconds a GB, for each | 10.03, 7.01; 1.41, 1.34 | 6.71, 6.40; 1.05, 0.93 |
| `flood-memory` | Written; read, MB/s | 729, 941; 4,411, 4,937 | 1,080, 1,148; 4,939, 4,766 |
| | CPU seconds a GB, for each | 10.66, 8.92; 1.47, 1.35 | 9.04, 8.61; 0.94, 1.02 |
| `keyed`, 15 s after 15 | Median; p99, ms | 29, 595; 1,364, 3,881 | 560, 14; 5,706, 1,634 |
| | p99.9; longest | 1,610, 5,071; 1,870, 5,878 | 7,037, 2,140; 7,635, 2,544 |
| | CPU a record, µs; memory, MB | 35, 19; 305, 275 | **33, 43**; 368, 333 |
| `many-logs`, 20 s after 18 | Median; p99, ms | 15,508, 6,394; 30,261, 20,251 | 29, 15; 194, 31 |
| | p99.9; longest | 34,800, 23,544; 37,061, 26,624 | 324, 42; 364, 52 |
| | CPU a record, µs; memory, MB | 97, 111; 369, 363 | **191, 165**; 437, 417 |
| One-record batches, two cores | Records a second at a p99 of 50 ms | 134,000, 146,000 | 113,000, 146,000 |

Three `fio` writers then synced these MB in each second: 1,427 1,436 1,724 1,560 1,614 952 449 423 384 1,001 1,126 1,546 1,470 1,568 1,751 1,625 506 355 516. That is 1,145 on average, or 382 for three copies.

**The guard found three losses, which are in bold. We did not run it again, or change its rule.**

- A record costs 1.4 times the CPU in `keyed`, and 1.7 times in `many-logs`. 0.4.0 was seconds behind there, and so probably got fuller batches. That is inferred, and not traced.
- `lone` had one p99 of 13 ms, in the turn with the busier host.
- In `keyed`, the build that went second was the slower in both turns. We take that for the disk, which needs 480 MB a second there, but did not record it.

## A rack's loss, on the released code

`2e79289b` took three turns with 0.4.0 at `rack-loss-stock`, on another such machine, after a warm-up of 20 s. The host kept the cores waiting for 75, 7 and 15 s. `kafka-quick` ran once, after them, and `fio` then synced 1,315 MB a second over 10 GB.
No write failed, and no check found anything.

| | 0.4.0 | `2e79289b` | Kafka | Goal |
|---|--:|--:|--:|--:|
| Median, ms | 13.8, 12.9, 13.0 | 11.3, 10.4, 11.1 | 48.2 | 8.5 |
| p99 | 48.4, 32.7, 33.1 | 39.9, 33.2, 60.2 | 28,639 | 25 |
| p99.9 | 228, 211, 223 | 245, 209, 217 | 30,245 | |
| Longest | 542, 395, 533 | 507, 478, 464 | 30,769 | 500 |
| Readers' p99 | 44, 32, 34 | 42, 35, 53 | 28,836 | |
| New leaders, s | 0.28, 0.25, 0.24 | 0.27, 0.26, 0.27 | 6.76 | |
| CPU a record, µs | 96, 90, 90 | **119, 119, 121** | 292 | 1.3 times |
| Memory, MB | 143, 162, 157 | 187, 176, 189 | 1,371 | |

The guard calls that CPU a loss, at 1.32 times. [Gathering on demand](gathering-on-demand.md) spends CPU on the median. The p99 is no better than it was.

Between those turns, 2,000 connections sent one-record requests to one leader of eight cores for 3 s, in memory, as in [the earlier trials](headline-of-0.5.0.md#one-record-requests). So the fix of the stall holds on a quiet machine.

| | 0.4.0 | `2e79289b` |
|---|--:|--:|
| Thousands a second | 171, 171, 205 | 195, 213, 196 |
| p99, ms | 17.7, 23.5, 15.8 | 17.4, 15.3, 16.9 |
| The leader's cores | 4.3, 4.3, 4.5 | 5.0, 5.4, 5.2 |

## Not measured

Kafka in the duel, `keyed` and `many-logs`; Kafka with syncs anywhere; a third turn of the guard; and the guard on the released commit. All of that would have taken about two hours.

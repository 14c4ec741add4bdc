# The figures of release 0.3.0

**The problem.** The README's figures came from three series, on two machines, and none was of the present code in turn with Kafka.

`cargo xtask compare` now has Kafka, `6c9468c`, `cfeff3c` and the present build take turns. [runs.csv](figures-before-0.5.0/benchmarks/runs.csv) has both series below.

## The first series, at `39f1760d`

- **The host took 237 and 268 s in two of our three runs,** and 1 s in the other. Those two missed the p99 of 60 ms. In the one round that it left alone, our p99 and cfeff3c's were 32.4 and 33.2 ms.
- **A message takes about a quarter more CPU than at cfeff3c** through a rack's loss, in that round too, and a broker 20 to 40% more memory. [Syncing in the turn](sync-in-the-turn.md) had saved CPU in trials that had a stand-in for the sync. We had not profiled this yet.
- **The first version has no floating addresses,** so its stock clients wait as Kafka's do. In a trial of the command on a machine with a load of 130, it also failed 63 writes and doubled or reordered four.
- `steady` ran only beside cfeff3c, for lack of time. `cargo xtask capacity`, which a release should pass, was not run.

`rack-loss-stock`, with all four in turn:

| | `39f1760d` | Release 0.1 | First version | Kafka |
|---|--:|--:|--:|--:|
| Median, ms | 13 / 17 / 20 | 15 / 16 / 15 | 7 / 14 / 13 | 32 / 134 / 230 |
| p99, ms | 32 / 71 / 63 | 33 / 71 / 31 | 28,606 / 28,524 / 28,721 | 28,672 / 29,032 / 28,377 |
| p99.9, ms | 217 / 266 / 244 | 225 / 236 / 238 | 30,179 / 30,179 / 30,294 | 30,212 / 30,605 / 30,228 |
| Longest, ms | 568 / 495 / 587 | 472 / 528 / 565 | 30,556 / 30,605 / 30,884 | 30,687 / failed / failed |
| Read p99, ms | 32 / 64 / 53 | 34 / 72 / 32 | 28,688 / 28,705 / 28,901 | 28,852 / 29,196 / 28,606 |
| Failed | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 2 / 24 |
| New leaders, s | 0.23 / 0.27 / 0.27 | 0.26 / 0.24 / 0.27 | 0.26 / 0.27 / 0.27 | 5.59 / 7.06 / 5.44 |
| Leader moves | 400 / 400 / 400 | 400 / 400 / 400 | 400 / 400 / 400 | 400 / 400 / 546 |
| New controllers | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 |
| Short of a copy, % | 78 / 79 / 82 | 80 / 83 / 80 | 79 / 79 / 82 | 74 / 72 / 75 |
| CPU a message, µs | 105 / 109 / 110 | 85 / 91 / 86 | 140 / 123 / 120 | 297 / 257 / 229 |
| Broker, MB | 167 / 175 / 174 | 138 / 124 / 128 | 126 / 126 / 128 | 1,374 / 1,400 / 1,401 |
| Stolen, s | 1 / 268 / 237 | 1 / 70 / 1 | 1 / 310 / 243 | 1 / 443 / 110 |

`steady`:

| | `39f1760d` | Release 0.1 |
|---|--:|--:|
| Median, ms | 14 / 13 / 14 | 17 / 16 / 16 |
| p99, ms | 26 / 24 / 24 | 37 / 23 / 23 |
| p99.9, ms | 40 / 39 / 37 | 47 / 37 / 37 |
| Longest, ms | 62 / 60 / 60 | 70 / 50 / 52 |
| Read p99, ms | 27 / 25 / 25 | 38 / 24 / 24 |
| Failed | 0 / 0 / 0 | 0 / 0 / 0 |
| CPU a message, µs | 126 / 117 / 135 | 113 / 107 / 106 |
| Broker, MB | 130 / 143 / 142 | 116 / 113 / 116 |
| Stolen, s | 3 / 3 / 1 | 17 / 1 / 1 |

## The second series, at `11325419`

This build has [the changes that followed the profile](cost-of-a-calm-broker.md). It took turns with cfeff3c, and on `steady` with 0.2.0 too, three times. [The manual](figures-before-0.5.0/benchmarks.md) has the runs. No write failed, and no run had a violation.

- **The extra CPU is gone, and none is saved.** Pair by pair against cfeff3c, a message takes -2, 0 and 4% more on `steady`, and -2, -6 and 5% through a rack's loss. It takes 2 to 6% less than in 0.2.0.
- **Some extra memory stays:** 1 to 17% on `steady`, and 19 to 22% through a rack's loss.
- **Through a rack's loss the p99 was higher than cfeff3c's in every pair,** at 39.3, 33.4 and 52.1 ms against 34.0, 32.7 and 33.6. So was the longest wait. The median and the p99.9 were lower in every pair.
  The worst second after the rack's return had a p99 of 83, 62 and 72 ms, against 66, 52 and 50. We did not trace that.
- **One run of `steady` had a p99.9 of 115 ms,** where the other eight of all builds had 36 to 46. The host took nothing from it, and we do not know the cause.
- **The worst p99 fell from 71 to 52 ms between the series, but that is not shown to be the brokers' gain.** The host took at most 4 s from a run this time, perhaps since we first filled and freed up to 60 GB of memory.
  The rig [now also cuts a rack off at one moment](failover-by-phase.md#300-brokers). The one undisturbed run of `39f1760d` had 32.4 ms, which is less than any of these three.
- Kafka and the first version were not run again, and `blackout` was not run, for lack of time. The manual keeps their runs of the first series, and its plot was made from a copy of the table's runs under one label.

Release 0.2.0 ran as `--systems shoal --shoal PATH --commit a6b4b4ee`, and its lines were then given that commit as their system.

## Two commits of this name

`34771c17` was first named Release 0.3.0, but it had [a known loss](bugs/tiers-after-disasters.md) and a failed audit. We finished the release under the same number. No stored or sent type changed in between, so its folders open unchanged.

The demo and `cargo xtask package` worked from a fresh clone. One run of `blackout`, on a shared machine, needed no operator and had no failed write or violation. Its longest wait was 4.7 s.

## What the manual said before

### Losses of power

Three runs of each. Shoal's `rack-loss-stock` row is of [the build after 0.2.0](upgrade-under-load.md). **Kafka's rows are from an earlier series on another machine, and were not
run in turn with it.** Shoal's other rows are from that series, of a build before 0.2.0. Shoal had a warm-up of 20 s and Kafka one of 60 s. No run had a violation.
In `rack-loss-stock` the rack stays away for 45 s, and Shoal has floating addresses.

| Workload | System | p99, ms | Longest, ms | Read p99, ms | New leaders, s | Leaders moved | Short of a copy, % | CPU a message, µs | Failed |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `rack-loss-stock` | Shoal | 37 / 31 / 32 | 386 / 508 / 536 | 35 / 30 / 31 | 0.24 / 0.26 / 0.26 | 400 / 400 / 400 | 79 / 79 / 79 | 105 / 95 / 105 | 0 / 0 / 0 |
| `rack-loss-stock` | kafka-quick | 28,492 / 28,213 / 28,049 | 31,130 / failed / failed | 28,754 / 29,114 / 29,049 | 5.53 / 7.11 / 5.38 | 398 / 529 / 539 | 75 / 72 / 75 | 299 / 225 / 212 | 0 / 6 / 9 |
| `rack-loss` | Shoal | 59 / 65 / 64 | 1,290 / 1,311 / 1,253 | 88 / 72 / 81 | 0.27 / 0.24 / 0.25 | 400 / 400 / 400 | 45 / 46 / 45 | 92 / 88 / 86 | 0 / 0 / 0 |
| `rack-loss` | kafka-quick | 5,784 / 7,229 / 6,009 | 8,303 / 9,011 / 8,528 | 5,546 / 6,996 / 5,689 | 5.44 / 6.96 / 5.29 | 401 / 402 / 401 | 56 / 54 / 53 | 310 / 307 / 313 | 0 / 0 / 0 |
| `machine-loss` | Shoal | 46 / 65 / 52 | 1,172 / 1,324 / 1,297 | 67 / 90 / 75 | 0.43 / 0.47 / 0.46 | 133 / 133 / 133 | 15 / 15 / 15 | 99 / 100 / 101 | 0 / 0 / 0 |
| `machine-loss` | kafka-quick | 3,367 / 2,992 / 3,056 | 7,217 / 5,661 / 6,214 | 3,025 / 2,687 / 2,781 | 3.18 / 2.94 / 3.11 | 155 / 126 / 136 | 19 / 19 / 18 | 342 / 342 / 341 | 0 / 0 / 0 |

Read each p99 with the longest wait. In `rack-loss`, writes that are caught at the dead rack wait out the client's 1 s time-out, but they are too few for the p99 to see.

### When nothing fails

`steady`, three runs of each in turn. The newer build takes a fifth more CPU.

| Shoal | Median, ms | p99, ms | Longest, ms | CPU a message, µs | Broker, MB | Stolen, s |
|---|--:|--:|--:|--:|--:|--:|
| After 0.2.0, with transactions | 16 / 13 / 14 | 33 / 22 / 34 | 84 / 63 / 205 | 135 / 146 / 151 | 120 / 139 / 143 | 76 / 2 / 2 |
| 0.2.0 | 18 / 19 / 17 | 32 / 38 / 30 | 63 / 81 / 94 | 122 / 121 / 113 | 120 / 117 / 134 | 20 / 69 / 1 |

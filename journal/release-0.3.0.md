# The figures of release 0.3.0

**The problem.** The README's figures came from three series, on two machines, and none was of the present code in turn with Kafka.

`cargo xtask compare` now has Kafka, `6c9468c`, `cfeff3c` and the present build take turns. [The manual](../docs/benchmarks.md) has the runs, of `39f1760d`. One later change of the brokers narrows an alarm of tiered topics.

- **The host took 237 and 268 s in two of our three runs,** and 1 s in the other. Those two missed the p99 of 60 ms. In the one round that it left alone, our p99 and cfeff3c's were 32.4 and 33.2 ms.
- **A message takes about a quarter more CPU than at cfeff3c** through a rack's loss, in that round too, and a broker 20 to 40% more memory. [Syncing in the turn](sync-in-the-turn.md) had saved CPU in trials that had a stand-in for the sync. We have not profiled this.
- **The first version has no floating addresses,** so its stock clients wait as Kafka's do. In a trial of the command on a machine with a load of 130, it also failed 63 writes and doubled or reordered four.
- `steady` ran only beside cfeff3c, for lack of time. `cargo xtask capacity`, which a release should pass, was not run.

## Two commits of this name

`34771c17` was first named Release 0.3.0, but it had [a known loss](bugs/tiers-after-disasters.md) and a failed audit. We finished the release under the same number. No stored or sent type changed in between, so its folders open unchanged.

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

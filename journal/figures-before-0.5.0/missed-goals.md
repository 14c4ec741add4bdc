# Missed goals, and what has not been measured

*This page stood in the manual until 0.5.0, and its "now" is an older build. [The manual](../../docs/performance/benchmarks.md) has the present figures.*

The bugs that are still open are under [Known issues](../../docs/known-issues.md).

## Goals that are missed

Each link has the figures.

- [Writes](capacity.md) reach 1.7 times the rate of release 0.1 on one core and 2.5 times on two. [Every goal against 0.1 is missed](capacity.md#against-the-goals).
  A lone producer waits a fifth longer than then, and compressed batches and large records had twice the p99 in one trial.
- [Eight cores](../deciders.md) take about as many one-record requests as with release 0.4.0, against a goal of twice as many, and one or two cores take 5 to 10% fewer. They do not hold half of a dense broker's work.
- [A rack's loss](../deciders.md#the-headline-with-eight-deciders) took 45% more CPU and twice the memory of release 0.4.0, for no shorter waits, with eight deciders a broker. The default is now four, which has not been measured there.
- [A flood in memory](../flood.md) is not written at twice Kafka's rate. With 12,000 logs a broker stores 300 MB a second against a goal of 510, and [does not keep that up](../sharing-a-slow-disk.md).
- [A stalled follower](../failover-by-phase.md) held writes for 567 ms on a busy machine, against a goal of 120. Leaders left a narrow link after 2.4 s, against 2.
- [When nothing fails](benchmarks.md#when-nothing-fails), a message takes as much CPU as in release 0.1. The p99 is hardly lower, and in one run of three it was a third higher.
- [A rack's loss](benchmarks.md#losses-of-power) has a higher p99 than in release 0.1, at 33 to 52 ms against 33 to 34, and a longest wait of up to 756 ms against 493. Brokers take a fifth more memory through it.
- [At full size](scale.md), a rack's minute has a p99 of 300 ms only at a fifth of the rate. On one machine, new leaders take 0.4 s among 300 brokers, against a goal of 0.3. When last measured they took 2.2 s among 1,000, and dense brokers missed a p99 of 60 ms.
- [The harder target](target.md) is not held. At 1/64 on one machine every row misses its p99. Virtual machines did not carry a tenth.
- [Reading](../backlog-table.md#reading) one partition across zones has a third of Kafka's rate, and many consumers of a slow disk half of it. A cold replay mostly takes more CPU than Kafka's, and slows live writers.
- [Tiered storage](../tiered-speed.md#the-figures-of-030) serves many consumers at 36 to 95% of the store's rate, against a goal of 80%. As a backlog began to upload, writers' p99 rose up to elevenfold. It has not been tried on a real cloud.
- [The mirror](../mirror.md#speed) is no faster than a tuned MirrorMaker 2 with one-record batches and a near source.
- [Rebuilding](../backlog-table.md#catching-up) is not shown at 80% of the disk's rate, and can slow live writers by more than half. A follower can need longer to catch up than it was away. [Compaction](../../docs/guides/erasure.md) beside writers is slower than Kafka's.

These have not been measured again on this release:

| | Goal | Measured |
|---|--:|--:|
| [150 brokers](../scale-runs.md#150-brokers-for-ten-minutes) with one machine slow | 1.5 times the calm p99 | 1.6 to 2.7 times |
| [Sarama's consumers](../../docs/guides/clients.md), two in a group, through a rack's loss | 3 s | 4.1 s |
| `slow-disk` and `slow-link`: the minute's p99 | 100 and 300 ms | 79 to 183, and 398 to 425 ms |
| Light producers beside a heavy load on one core | Twice their own p99 | 4 to 8 times |
| [Full size](scale.md) with the Java client: the rack's minute | 300 ms | 624 ms |

In a profile of a load like `steady`, the kernel's sends take 27% of a broker's CPU, the write-ahead log's thread 14%, and our own code 36%, spread thinly. Only a longer gathering
would save a third, and writes would wait for it.

## Not measured on the present code

- Reading and rebuilding in turn with Kafka on a machine of their own, and most rows of `lab/yardstick/slowest-waits`.
- 100,000 fresh seeds. [12,000 ran](../release-0.4.0.md) on nearly this code. Six failed, and none lost a record.
- The whole set of planted bugs. The 52 that are new or changed since 0.3.0 were caught.
- Brokers under an enforced cap on memory.
- The tests beside a load on just half the cores. With no core idle, [a few of them fail](../test-pool.md#beside-a-full-machine).
- Slow machines under a real load, and the workloads `hiccups-hour`, `hot-partition`, `overload`, `crowd-stalls` and the other rhythms of slowness.
- `lab/yardstick/balance` at its full rate, `lab/yardstick/fairness` beside a flood, and the whole of `cargo xtask capacity`.
- Kafka in turn with this build on workloads other than a loss of power, the table of clients, and anything at full size.
- [The long run](endurance.md) for three hours. It has had 85 minutes, on an older build.

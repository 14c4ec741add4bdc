# Benchmarks

*This page stood in the manual until 0.5.0, and its "now" is an older build. [The manual](../../docs/performance/benchmarks.md) has the present figures.*

How long writes wait through faults, beside Apache Kafka 4.4.0, under one load, one set of faults and one history check:
[the yardstick](../../lab/yardstick/README.md). [Capacity](capacity.md) has the highest rates.

## Losses of power

In `rack-loss-stock` the controller's rack loses power for 45 s of a minute, and the clients have stock settings. No run had a violation.
Shoal 0.3.0 (`11325419`) and release 0.1 took turns, three times. **Kafka and the first version did not run in turn with them.** They took turns with a slightly earlier build (`39f1760d`), whose own runs are
[in the journal](../release-0.3.0.md#the-first-series-at-39f1760d). That machine's host was busier, and the rig then cut a rack's machines off one after another, and not at one moment.
Shoal and release 0.1 have floating addresses. The first version and Kafka have none, so their clients wait out their own 30 s, as Shoal's would without them.

| | Shoal | Release 0.1 | First version | Kafka |
|---|--:|--:|--:|--:|
| Median, ms | 13 / 12 / 13 | 15 / 15 / 15 | 7 / 14 / 13 | 32 / 134 / 230 |
| p99, ms | 39 / 33 / 52 | 34 / 33 / 34 | 28,606 / 28,524 / 28,721 | 28,672 / 29,032 / 28,377 |
| p99.9, ms | 226 / 219 / 226 | 231 / 232 / 241 | 30,179 / 30,179 / 30,294 | 30,212 / 30,605 / 30,228 |
| Longest, ms | 527 / 536 / 756 | 458 / 493 / 484 | 30,556 / 30,605 / 30,884 | 30,687 / failed / failed |
| Read p99, ms | 39 / 33 / 37 | 34 / 33 / 34 | 28,688 / 28,705 / 28,901 | 28,852 / 29,196 / 28,606 |
| Failed | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 2 / 24 |
| New leaders, s | 0.25 / 0.27 / 0.24 | 0.27 / 0.27 / 0.24 | 0.26 / 0.27 / 0.27 | 5.59 / 7.06 / 5.44 |
| Leader moves | 400 / 400 / 400 | 400 / 400 / 400 | 400 / 400 / 400 | 400 / 400 / 546 |
| New controllers | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 |
| Short of a copy, % | 79 / 78 / 79 | 80 / 80 / 80 | 79 / 79 / 82 | 74 / 72 / 75 |
| CPU a message, µs | 90 / 83 / 90 | 93 / 89 / 86 | 140 / 123 / 120 | 297 / 257 / 229 |
| Broker, MB | 156 / 159 / 152 | 128 / 134 / 128 | 126 / 126 / 128 | 1,374 / 1,400 / 1,401 |
| Stolen, s | 1 / 1 / 2 | 1 / 1 / 1 | 1 / 310 / 243 | 1 / 443 / 110 |

![The p99 of each second](benchmarks/rack-loss-stock.svg)

Every run of Shoal met the goals of 60 ms for the p99, 1 s for the p99.9 and 1.5 s for the longest wait. Its median is lower than release 0.1's, but **its p99 and its longest wait were higher in all three pairs.**
It takes about as much CPU, and a fifth more memory. The plot has the table's runs, and [runs.csv](benchmarks/runs.csv) every figure of both series.
[Losses with quick client settings](../release-0.3.0.md#losses-of-power), where Kafka's best p99 was 5.8 s, have not been measured on this release.

## When nothing fails

`steady`, three runs of each in turn. The median is 2 ms lower than in release 0.1. The p99 was about 1 ms lower in two runs, but **in the other it was a third higher, and the p99.9 nearly three times as high.**
A message takes about as much CPU. A broker takes 1 to 17% more memory, within the goal of 128 MB. Kafka and the first version were not run beside them, so the goals against Kafka are not shown.

| | Shoal | Release 0.2.0 | Release 0.1 |
|---|--:|--:|--:|
| Median, ms | 13 / 14 / 13 | 17 / 17 / 17 | 16 / 16 / 15 |
| p99, ms | 22 / 33 / 22 | 27 / 25 / 26 | 23 / 24 / 23 |
| p99.9, ms | 37 / 115 / 36 | 42 / 41 / 46 | 39 / 40 / 38 |
| Longest, ms | 53 / 148 / 50 | 57 / 58 / 68 | 60 / 56 / 53 |
| Read p99, ms | 24 / 32 / 24 | 26 / 25 / 26 | 25 / 25 / 24 |
| Failed | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 |
| CPU a message, µs | 108 / 110 / 107 | 115 / 112 / 113 | 110 / 109 / 102 |
| Broker, MB | 124 / 121 / 124 | 136 / 138 / 141 | 117 / 120 / 106 |
| Stolen, s | 0 / 0 / 1 | 4 / 1 / 3 | 3 / 1 / 1 |

## Method

**The machines** are virtual, with 32 AMD EPYC cores, 125 GB of memory, Linux and ext4 on a virtual disk. They ran nothing
else, but their hosts have other tenants: "stolen" is how long a run's cores waited for the host, in all. The runs of one series were on one
machine. Nine brokers in three racks share 16 cores and the one disk, and the load has the other 16. There is no network between them but
the kernel's, so real machines add their round trips.

**The load** is 45,000 messages a second from 120 idempotent Java producers with `acks=all`, into 1,200 partitions of three
copies, with a consumer at the tail of each. A wait runs from when a write was due to its acknowledgement. Clients
have [the quick settings](../../docs/guides/clients.md), except in `rack-loss-stock` and `rolling`. Kafka warms up for 60 s, and Shoal for 20. The firehose and the crowds have [loads of their own](../../lab/yardstick/workloads).

**The brokers.** Shoal has its default settings, and syncs every write before it acknowledges. Kafka acknowledges from memory. It runs as
`kafka-quick`, with a 3 s session, which is as quick as 2 s stalls allow.

**To repeat it**, as root:

```text
cargo xtask yardstick run rack-loss target/release/shoal kafka-quick --repeat 3
cargo xtask compare run > runs.csv       # every workload: Kafka, two earlier builds and this one, in turn
cargo xtask compare report runs.csv      # its tables and plot
```

[The journal](../first-series.md) has the other workloads, the cost of TLS, and every earlier run.

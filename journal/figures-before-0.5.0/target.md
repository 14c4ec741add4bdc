# The harder target

*This page stood in the manual until 0.5.0, and its "now" is an older build. [The manual](../../docs/performance/benchmarks.md) has the present figures.*

Large users need more from each broker, and not more brokers. This target has dense brokers in three zones, whose round trips are 1, 2 and 3 ms.

| | Whole | 1/10 | 1/40 | 1/64 |
|---|--:|--:|--:|--:|
| Brokers' cores | 960 | 96 | 24 | 15 |
| Records a second, of which 15% have a request each | 10 million | 1 million | 250,000 | 156,250 |
| Written a second, and read three times in the reader's own zone | 5 GB | 500 MB | 125 MB | 78 MB |
| Partitions | 120,000 | 12,000 | 3,000 | 1,875 |
| Producers; connections with TLS | 30,000; 600,000 | 3,000; 60,000 | 750; 15,000 | 469; 9,375 |

**Shoal does not hold it, at any fraction that we ran.** At 1/64 on one machine every row misses its p99, and most keep their longest wait. No write failed, and no record was lost, repeated, reordered or changed.

## 1/64 on one machine

Each line is one run on a quiet 32-core virtual machine, with floating addresses and one decider a broker, of [builds that logged more than usual](../rack-loss-tail.md#the-target-at-164). The brokers shared one disk, or had their data in memory.
The bounds are for a minute, so a fault weighs more in these shorter rows.

| | Brokers × cores | Data | Seconds | Median, ms | p99, p99.9, longest, ms | Bounds |
|---|--:|---|--:|--:|--:|--:|
| Nothing fails | 3 × 5 | Disk | 10 | 24 | 38, 52, 87 | 15, 40, 200 |
| Old data is replayed at twice the write rate | 3 × 5 | Spent disk | 12 | 34 | 65, 83, 193 | 20, 60, 250 |
| Every broker is restarted | 3 × 5 | Memory | 24 | 22 | 43, 242, 901 | 30, 200, 1,000 |
| Every broker is upgraded from 0.4.0 | 3 × 5 | Spent disk | 24 | 46 | 1,654, 1,958, 2,018 | The same |
| An empty machine replaces one | 3 × 5 | Memory | 14 | 24 | 48, 64, 376 | The same |
| | 3 × 5 | Disk | 20 | 60 | 169, 211, 415 | |
| | 3 × 5 | Spent disk | 20 | 1,133 | 7,211, 8,976, 10,014 | |
| Nothing fails | 9 × 2 | Memory | 8 | 18 | 42, 64, 114 | 15, 40, 200 |
| A broker stalls for 2 s | 9 × 2 | Memory | 16 | 18 | 1,026, 2,100, 2,274 | 100, 3,000, 3,500 |
| A machine falls silent | 9 × 2 | Memory | 16 | 19 | 1,329, 2,438, 3,158 | The same |
| The controller's zone loses power | 9 × 2 | Memory | 16 | 19 | 201, 387, 717 | 60, 1,000, 1,500 |

That disk slows to about 480 MB a second once it has taken 8 to 19 GB, and the spent one had taken 30. The load alone writes up to 530. With nine brokers, the load's own cores were 95% busy.
A stock linger, the client's round trip and replication make 11 ms before any sync or queue.

## On separate machines

These figures are of `b73894b9`, just before release 0.3.0. 24 virtual machines of 4 cores ran brokers, at every fraction. 36 of 5 cores ran the load, each with [the proxy](../../docs/guides/clients.md#behind-a-proxy). Their least round trip was 2 ms, even within a zone.
In this table nothing fails, and each line is one run of 20 or 30 s. Where a system did not keep up, its waits only say how fast the backlog grew.

| | Median | p99 | Failed writes | Farthest round trip: median, p99 | Median machine busy: brokers', load's | Most taken by a host | Broker CPU a record |
|---|--:|--:|--:|--:|--:|--:|--:|
| 1/10 | 1.2 s | 24 s | 0 | 9.0, 43 ms | 72%, 66% | 24% | 33 µs |
| 1/10 again | 0.53 s | 22 s | 0 | 8.8, 39 ms | 72%, 64% | 57% | 32 µs |
| 1/20 | 59 ms | 649 ms | 0 | 4.8, 20 ms | 56%, 45% | 42% | 41 µs |
| 1/40 | 28 ms | 81 ms | 0 | 3.5, 13 ms | 49%, 27% | 33% | 59 µs |
| Kafka 4.4.0, 1/10 | 57 s | Over 1% failed | 747,654 or more | 5.3, 32 ms | not known, 41% | | |
| Kafka 4.4.0, 1/40 | 191 ms | 107 s | 0, but see below | 4.1, 16 ms | 76%, 23% | 49% | 163 µs |

**At the tenth, both the machines and Shoal are at a limit, and we cannot say how much each adds.** A broker took about 1.4 of its 4 cores, and the machines' tunnel for packets about as much again. A light producer's median was 125 ms,
at which a heavy stock producer cannot keep its rate. But brokers also lagged again and again, and in the second run two were demoted. In the first, some refused writes for their disks' backlog, which clients retried.
In the second, the disks were only a third used, and the one thread that writes segments was running or waiting for a core for much of the time.

Kafka's tenth is incomplete: it lacks 3 of the 36 load machines, and the brokers' gauges. At a fortieth its light producers had a median of 31 ms and a p99 of 99, against Shoal's 29 and 75, and only its heavy ones fell behind.
It then lost a zone, and 576,796 writes ran into their two minutes, none of them Java's. The check found nothing wrong in what it stored.

Shoal's one run of every row at a fortieth, in which 98 million records were checked:

| | Seconds | p99, p99.9, longest | Of Java's writes alone | Held | Leaders moved | All in sync after |
|---|--:|--:|--:|---|--:|--:|
| `upgrade` | 100 | 996 ms, 1.8 s, 2.1 s | 178 ms, 1.8 s, 2.1 s | None | 6,253 | 82 s from its start |
| `replace` | 30 | 217, 506, 605 ms | 71, 104, 245 ms | The longest | 277 | 18 s |
| `calm` | 30 | 81, 124, 238 ms | 95, 132, 163 ms | None | 47 | |
| `replay` | 30 | 108, 238, 467 ms | 173, 391, 467 ms | None | 59 | |
| `stall` | 60 | 892 ms, 1.7 s, 2.4 s | 81 ms, 449 ms, 2.4 s | The p99.9 and the longest | 13 | 14 s |
| `silent` | 60 | 1.1, 1.9, 3.7 s | 143 ms, 1.6 s, 3.5 s | The p99.9 | 283 | 6 s |
| `zone` | 60 | 593 ms, 3.6 s, 4.5 s | 3.8, 4.4, 4.5 s | None | 1,963 | Not within 30 s |

![p99 for each second of that run](target/fortieth.svg)

Most of the p99s near a second are the hot partition's, whose producers fell behind several times, also when nothing had failed. We did not trace that, nor Java's 4.5 s in the last row.
Balancing by load was moving copies until the row of the stall. Nobody was demoted or fenced in that row, and its 13 leaders moved as that work ended. `report` counts them as a miss.
[The journal](../harder-target.md) has every run, and what each showed.

## Running it

It needs root. On one machine, each broker gets a network namespace and its share of cores, and addresses float. 1/64 needs about 25 GB of disk for a row.

```sh
cargo xtask target run target/release/shoal --fraction 1/64 --machines 3 --out /tmp/shoal
cargo xtask target run kafka-quick --fraction 1/64 --machines 9 --rows calm+zone --out /tmp/kafka
cargo xtask target report /tmp/shoal /tmp/kafka --plot p99.svg
```

The first table joined rows with `+`, and had `--change warmup_s=12` and lengths such as `--change calm.row_s=10`. `--slow-ms 30` says when writes were slow, and what else happened then. A fresh virtual machine is slow to touch memory, so we first filled and freed that.

`report` also takes the summaries in [target](target). Both commands exit with 1 if a write failed, the check found something, or a machine gave no result. A missed bound shows only in the table.

For a list of machines, make the keys once. Copy them to each machine, with this repository, both binaries and `~/.cache/yardstick`. Each needs Python 3.11, a JDK, iproute2, nftables and HAProxy, and their clocks
must agree within some tens of milliseconds. Then start the same command on all of them within five minutes, and afterwards copy every `--out` into one folder for `report`. Hosts are dealt into the zones in turn.

```sh
lab/target/target prepare keys $BROKER_HOSTS
lab/target/target run ./shoal --old ./shoal-0.4.0 --fraction 1/10 --keys keys \
    --brokers $BROKER_HOSTS --loads $LOAD_HOSTS --me $THIS_HOST --data /var/tmp/shoal --out results/tenth
```

## Method

[scenario.toml](../../lab/target/scenario.toml) has the streams and the rows. Keys are uneven, a hot partition takes 15 MB a second (half of that at an eightieth), and a few records have up to 1 MB.

- **Clients** have Java's stock time-outs, linger and batch size. The official Java client makes a tenth of the two main streams, and all transactions, of which it aborts every tenth. `shoal bench` makes the rest, and retries sooner than Java does. So a bound must also hold for Java's writes alone.
- **A wait** runs from when a write was due. Commits are timed apart. Readers assign themselves their partitions, and form no groups.
- **The check** reads every partition again, and holds it against each acknowledgement and all that readers got.
- **A loss of power** silences the machine and kills its broker, but its page cache survives. So this does not test syncing.
- **The replay** reads data that is at most minutes old, whose files are dropped from the page cache every 10 s. **The replaced broker** is stopped in order first, and held 1 to 5 GB.
- **Kafka** has a session of 3 s, 6 GB of heap, readers of followers, and larger socket buffers and caches. It syncs nothing, and can use neither floating addresses nor the proxy.

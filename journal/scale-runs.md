# Every run at scale, before the first release

These were the manual's figures until release 0.2.0. [The manual](figures-before-0.5.0/scale.md) has later runs.

The target is 300 brokers, 40,000 partitions of three copies, 4,000 producers and 1.5 million messages a second.
[sizing.md](../docs/guides/sizing.md) turns these runs into rules, and [the journal](scale.md) has what stood in the way.

- **With producers that batch, the full size runs clean.** On 150 virtual machines, through a starved machine, a stall, a crash and the silent loss of
  a machine and of the controller's rack, no write failed in either of two runs, and every record was read back. The rack's minute had a p99 of 265 ms with our
  own client and 624 ms with the Java client, against a goal of 300 ms. Both include a linger of 100 ms. Tuned Kafka had 27.9 s.
- **With one-record batches it is not clean yet.** 1,060 of 255 million writes failed, all on one load machine whose network was saturated, and the rack's
  minute had a p99 of 1.2 s, against a goal of 500 ms. Nothing acknowledged was lost.
- **At 1,000 brokers on one machine, one of the last five runs met its goals.** They had new leaders in 2.0 to 4.4 s, against 2 s, and whole copies in 6.8 to 12.7 s, against 10 s.

## One machine

`lab/scale/rack PATH-OF-SHOAL` takes about a minute. It gives 102 brokers a disk each, 13,565 partitions and 10,000 writes a second, and cuts the power of the controller's rack for 20 s.
It fails if a write fails or is lost, or if a new leader or a write takes over 15 s. It needs cores to spare: [past verdicts](past-verdicts.md#earlier-runs) have its runs, and those on a saturated machine failed.

`cargo xtask compare run crowd crowd-stalls` starts 300 brokers with 40,000 partitions. These figures are the worst of three runs of
each at c366795, on 32 cores that ran nothing else. [benchmarks.md](figures-before-0.5.0/benchmarks.md) has them all.

| | Goal | Measured |
|---|--:|--:|
| The cluster forms, and makes the topics | 10 s, 5 s | 1.3 s, 1.9 s |
| Leaders moved by 2 s stalls | 0 | 0 |
| New leaders after a kill, and after a rack's loss | 0.5 s, 2 s | 0.12 s, 0.48 s |
| In-sync sets whole after the rack returns | 20 s | 2.4 s |
| The median broker's memory | 64 MB | 14 MB |
| Failed writes, violations | 0, 0 | 0, 0 |
| Idle cores, all brokers (from the next table) | 3 | 1.1 |

`cargo xtask scale 10 30 100 300 1000` gives each broker 200 partitions and two writes a second, silences the controller's rack for
8 s, restarts it, and checks every record. The failover's figures are over those 8 s, and the return's until the metadata has been still for 5 s.
One run at each size, on the same 32 cores with compilers and other measurements held back. The last row is of a slightly later build.

| Brokers | Partitions | Forms, s | Topics made, s | New leaders, s | Whole again, s | Controller CPU in the failover, ms | and in the return, ms | Controller sends in the failover, KB | A broker receives in it, KB | Idle gossip a broker, B/s | Idle TCP a broker, B/s | A broker's peak, MB | Idle cores, all |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 10 | 2,000 | 1.1 | 0.0 | 0.24 | 0.44 | 258 | 433 | 121 | 56 | 30,974 | 3,508 | 2 | 0.22 |
| 30 | 6,000 | 1.2 | 0.1 | 0.24 | 0.14 | 283 | 523 | 550 | 87 | 11,959 | 2,585 | 2 | 0.31 |
| 100 | 20,000 | 1.1 | 0.2 | 0.28 | 0.49 | 291 | 796 | 2,316 | 253 | 4,225 | 2,204 | 4 | 0.52 |
| 300 | 60,000 | 1.3 | 0.9 | 0.51 | 1.11 | 459 | 1,473 | 8,025 | 822 | 1,837 | 1,995 | 11 | 1.06 |
| 1,000 | 200,000 | 1.9 | 5.4 | 3.96 | 14.25 | 2,311 | 6,714 | 296,375 | 3,771 | 986 | 2,217 | 38 | 2.74 |

![Times against the number of brokers](figures-before-0.5.0/scale/growth.svg)

What grows faster than the cluster, and what does not:

- **A rack's loss and return change every partition, and every broker applies every change.** Each broker's work and memory grow with the
  partitions, so the total grows with the square. On one machine that is the limit: the return at 1,000 brokers took 554 core-seconds.
- **The controller sends** 10 to 12 copies of the entry, up to 300 brokers. At 1,000 the one machine applies it so slowly, row after row, that brokers
  pull it from the voters as well. The largest broker then reached 416 MB.
- **The controller's CPU** starts at about 0.25 s, which is mostly a witness's pings over the 8 s, and then follows the partitions.
- **Gossip for each broker falls**, because the five witnesses' pings are a fixed cost.

Five other runs at 1,000, in order:

| | |
|---|---|
| At a load average of 100 | Failed: copies were still missing after the return. It led to the fixes in the journal. |
| The same, twice | Passed, with new leaders in 7.8 and 4.5 s. |
| With compilers held back | **Failed.** The rack was fenced, but most brokers then had no word of a controller for 25 s, when the script gave up. Brokers had already gone 10 s without word before the fault. The load average reached 387. Its logs are gone, so we cannot say which of the causes below it was. |
| The same | No write failed and the check was clean, but our time limit ended the script before it gave its figures. |

We then made the script say where a run's time went, and found [several causes](starved-voters.md). `--repeat 10` holds each run to the goals
of new leaders within 2 s and whole copies within 10 s. **Only one run at 1,000 has met them.** These are the later runs, on a quiet virtual machine of 32 cores:

| Build | |
|---|---|
| Before any fix | **Failed.** The first controller came after 39 s, and 8 s into the fault the watched broker knew of none. |
| The same | New leaders in 7.1 s and whole copies in 19.2 s, with three elections during the return. |
| With the fixes for starved voters, twice | **Failed.** No controller was elected in 120 s, though the machine was 94% idle. This showed the fault of the blank founder. |
| The same | **Failed.** The rack was fenced after 1.6 s. Then all 32 cores were busy, more than half of that in the kernel, one turn of the controller took 4.6 s, and the watched broker knew of none. A later run's profile found page faults. |

With the blank founder mended as well (e780f00), the one run passed its checks and missed both goals: new leaders in 5.6 s, and whole copies in 13.5 s.
The rack was fenced after 1.2 s. In the ten dark seconds the brokers used 275 core-seconds, two thirds of them in the kernel.

A profile then found that most of the kernel's work was page faults, as every broker copied its whole image. [Partitions now stay encoded](scale.md#the-kernels-share-was-fresh-memory) until they are read.
These are all the runs since, in order. Each took 97 to 113 s, and passed its checks. The first two ran under `perf record`.

| Build | New leaders, s | Whole again, s | Control threads in the dark, core-s | and in the return | A broker receives in the failover, KB | A broker's peak, MB | The check afterwards, core-s |
|---|--:|--:|--:|--:|--:|--:|--:|
| Before (77ebcb7) | **5.01** | 8.7 | 112 | 184 | 3,698 | 53 | 54 |
| Encoded pages (754c811) | 1.97 | 6.81 | 51 | 139 | 3,617 | 31 | 54 |
| And the log keeps the rack's entry (76f8c48) | **4.38** | 9.97 | 82 | 198 | 7,073 | 33 | 75 |
| The same | **3.67** | **12.72** | 68 | 233 | 3,629 | 33 | 86 |
| And later pulls (802e7b6, taken back) | **3.02** | **10.05** | 68 | 193 | 3,566 | 32 | 79 |
| The same | **3.75** | **10.11** | 71 | 211 | 3,582 | 32 | 83 |

The present code is that of the third and fourth rows. The last column is work that none of these builds should change, and it cost about half as much again in the last four runs.
So we believe that the machine was slower then, and that only the first two rows can be compared. We did not run the old build again to show it.

The simulator passes 572 of 572 fault seeds at 300 brokers, with up to 240 partitions:
`cargo run -p shoal-sim --profile sim -- 0..572 --brokers 300`.

## Real machines

They were Linux virtual machines on shared hosts, whose processors differ by up to a factor of two. Their packets go through a tunnel in user space,
which has one thread on each machine and uses the machine's own cores. A rack's loss is a silent cut, then a power cut that drops unsynced writes. It
returns after 25 s. "Outside CPU" is the share of its cores that a machine used, as its host measures it.

### 300 brokers, by script

[`lab/scale/fleet`](../lab/scale/fleet/README.md) plays these scenarios, and made this table and plot from the summaries in [scale/runs](figures-before-0.5.0/scale/runs). 100 machines of 4 cores
ran three brokers each, and 50 of 4 cores ran the load. The runs followed each other on the same machines, and each was made once. Clients have a request
time-out of 1 s. One broker machine loses all its cores for 33 ms of every 100 throughout. Then come a 2 s stall of 30 brokers and the controller at 61 s,
a crash at 73 s, the silent loss of a machine at 86 s, and that of the controller's rack from 120 to 145 s. Unsynced writes are not dropped in these runs.

The first run is of 106a776, and Shoal's others of e780f00, with `gather.congested.max.us=4000`, which is now the default. How slowness is judged, and where a topic's partitions
begin, have changed since. The first three have a linger of 100 ms and 10 partitions a topic. The last has 5 ms and 100.

|  | batching | java | kafka | one-record |
|---|--:|--:|--:|--:|
| Brokers, their machines, and the load's | 300, 100, 50 | 300, 100, 50 | 300, 100, 50 | 300, 100, 50 |
| Writes a second; the client | 1,500,000; shoal bench | 1,500,000; java | 1,500,000; java | 1,500,000; shoal bench |
| Writes measured | 255,002,494 | 254,991,871 | 255,008,391 | 255,022,007 |
| Failed writes | 0 | 0 | 113 | 1,060 |
| Load machines that found a violation | 0 | 0 | 12 | 0 |
| Machines without a result | 0 | 0 | 55 | 0 |
| Brokers that exited by themselves | 0 | 0 | 0 | 0 |
| `quiet`: p50, p99, longest | 80 ms, 142 ms, 436 ms | 84 ms, 164 ms, 824 ms | 207 ms, 1.9 s, 19.9 s | 64 ms, 1.5 s, failed |
| `quiet`: leaders moved, new controllers, short of a copy | 0, 0, 0.13% | 0, 0, 0.0% | 0, 0, 0.0% | 2,591, 0, 0.0% |
| `stall`: p50, p99, longest | 80 ms, 1.7 s, 2.5 s | 95 ms, 2.0 s, 3.5 s | 255 ms, 3.1 s, 6.7 s | 70 ms, 4.0 s, 63.7 s |
| `stall`: leaders moved, new controllers, short of a copy | 0, 1, 0.0% | 0, 1, 0.0% | 0, 1, 0.0% | 72, 1, 0.0% |
| `crash`: p50, p99, longest | 81 ms, 143 ms, 347 ms | 99 ms, 350 ms, 2.1 s | 233 ms, 2.4 s, 6.9 s | 68 ms, 1.6 s, 51.2 s |
| `crash`: leaders moved, new controllers, short of a copy | 197, 0, 0.39% | 229, 0, 0.46% | 196, 0, 0.57% | 353, 0, 0.47% |
| `machine`: p50, p99, longest | 80 ms, 142 ms, 1.3 s | 90 ms, 242 ms, 2.6 s | 209 ms, 2.2 s, 14.0 s | 68 ms, 1.0 s, 38.8 s |
| `machine`: leaders moved, new controllers, short of a copy | 869, 0, 1.3% | 837, 0, 1.32% | 399, 0, 2.86% | 918, 0, 1.2% |
| `rack`: p50, p99, longest | 79 ms, 265 ms, 1.4 s | 88 ms, 624 ms, 4.8 s | 270 ms, 27.9 s, failed | 65 ms, 1.2 s, 26.0 s |
| `rack`: leaders moved, new controllers, short of a copy | 26,400, 1, 30.58% | 26,400, 1, 28.02% | 8,344, 1, 40.3% | 26,526, 1, 41.35% |
| `quiet`: the network's own round trip, p50 and p99 | 4 ms, 28 ms | 5 ms, 53 ms | 12 ms, 78 ms | 23 ms, 147 ms |
| `quiet`: broker CPU and packets a message | 55 µs, 2.42 | 54 µs, 2.37 | not known | 51 µs, 5.25 |
| Read p99 of the median load machine | 173 ms | 465 ms | 15.2 s | 561 ms |
| Writes that waited over 3 s | 0 | 7,094 | 11,766,779 | 1,583,192 |

![p99 for each second at 300 brokers](figures-before-0.5.0/scale/fleet.svg)

Leaders that were moved include their return. Kafka ran with a 3 s session and acknowledged from memory. Its violations were all records that were
duplicated or out of order. The files of 55 of its broker machines were not collected, which costs only their own gauges.

**What missed its goal, and why:**

- **The Java client's quiet p99 was 164 ms,** where the goal is 160, **and its rack's minute 624 ms.** Its load machines had 80 producers and 80 consumers each, and were
  81 to 92% busy even in the quiet minute. The controller did the same as in the first run: it fenced the rack after 0.23 s. 7,094 writes waited over 3 s. 142 of them
  were due in the stall, and the rest as the rack fell silent. Half were on one load machine. We take that to be the clients' own recovery without spare cores, and
  have not shown it with larger load machines.
- **One-record batches saturated the load machines' network.** Each sent 74,000 packets a second through one thread. The network's own round trip had a median of 23 ms,
  and averaged 157 ms on the machine that had every failed write. Waits over 3 s never ceased, and half of them were on two machines.
- **That run was not calm, either.** Placement had given the busiest partition of all 400 topics to three brokers, and balancing moved 2,591 leaders in the quiet
  minute to mend it. Those brokers' machines may have added to the waits. Placement [now avoids that](placement.md#where-a-topic-begins), and the run has not been repeated.
- **Six brokers lagged for 3 to 4 s** in the first run's warm-up and quiet minute, on two machines, with no leader moved. None did in the Java run.

A further quiet minute of the first load, without the stretched gathering, had a p99 of 124 ms and a network round trip of 3 and 16 ms.

### 150 brokers, with nothing wrong

These are of 13a7463, on 30 machines of 5 cores, one run each. They led to [a higher bar for slowness](calm.md#how-much-slower-is-slow).

| Summary | Load | Round trip, p50 and p99 | p99 | Leaders moved | Short of a copy |
|---|---|--:|--:|--:|--:|
| `150-slow-machines` | One-record batches for 180 s; 8 of 12 load machines lacked sockets, so 48,000 a second | 2, 14 ms | 29 ms | 0 | not read |
| `150-saturated-1` | 750,000 a second for 45 s, with a linger of 100 ms | 9, 32 ms | 155 ms | **399** | 1.2% |
| `150-saturated-2` | The same with 60 ms | 15, 58 ms | 189 ms | **783** | 2.4% |
| `150-saturated-3` | That, with `follower.lag.max.ms=250` | 17, 68 ms | 217 ms | **632** | 2.4% |
| `150-saturated-4` | That of the second, with `slow.broker.detection.enable=false` | 20, 98 ms | 311 ms | 0 | 0 |
| `150-saturated-5` | That of the fourth, with `gather.max.us=4000` | 9, 61 ms | 193 ms | 0 | 0 |

The first run's moves are from the controller's log. It went on to give one machine 50 ms of delay, another a disk of 200 operations a second, and a third 5% loss. From 10 s after each
began, the p99 was 42, 40 and 45 ms. The first two machines were relieved, and the third was not. No living machine was fenced in any run of this section or the last.

### 150 brokers for ten minutes

The `calm` scenario ran once for `419010f`, and its quiet part then once for `02ccf13`, on the same 30 machines of **one core** each. They had 20,000 partitions and 300 producers, but only
2,000 writes a second, and readers that paused for 10 s. Three trials of 20 s found that load: at 12,000 and 4,000 writes a second the machines were saturated, with a p99 of 2.3 and 0.34 s, and
at 3,000 the busiest were throttled. Nobody was demoted in those either. The summaries' names begin with `150-calm`.

| The quiet ten minutes | `419010f` | `02ccf13` |
|---|--:|--:|
| Leaders moved, brokers demoted, elections, fences | 0 | 0 |
| Partitions short of a copy | 0 | 0.001% |
| Failed writes, violations | 0 | 0 |
| p50, p99, longest | 13, **42**, 689 ms | 12, 26, 1,067 ms |
| The network's own round trip, p50 and p99 | 2, 12 ms | 2, 8 ms |
| CPU of all brokers | **4.7 cores** | 3.1 cores |
| Packets a message | 24.4 | 20.2 |

So the cluster did nothing, but **its p99 was worse, and a nearly idle broker costs half as much again.** The voters' machines were near their limit. We suspect the probes with which brokers time
their peers, and have not profiled it. Three machines were then made slow for 40 s each. The goal is a p99 of 63 ms from 10 s on, and **none met it:**

| Fault | p99 | What the cluster did |
|---|--:|---|
| 50 ms of delay | 115 ms | It demoted one of the machine's five brokers, after 31 s. Each broker took only 13 writes a second, which may be too little evidence. |
| A disk of 200 operations a second | 66 ms | It demoted all five within 8.3 s, and the p99 fell from about 185 ms. |
| 5% loss | 80 ms | Nothing. |

The last quiet minute already had a p99 of 62 ms. No broker was demoted twice, and no living machine was fenced.

### 300 brokers, before the script

102 machines of 5 cores ran three brokers each (a few ran two), and 50 of 4 cores ran the load. Round trips between racks were set to 4 ms, of which
up to 2 were the network's own. After two minutes, 30 brokers including the controller were stopped for 2 s. One was killed at 132 s and restarted at 137.
At 165 s the controller's rack was lost: a packet filter on each of its machines made the cut, and the power went 2 s later. Each producer learns of leaders
by itself, and has a 1 s request timeout. The Java client was not run at this size.

```sh
# each broker
shoal broker --id $ID --rack $RACK --data-dir $DIR --listen $HOST:9092 --peer-listen $HOST:9093 --join $SEEDS
# once
shoal init --join $SEEDS
# once, before the topics are made: fewer packets, for a longer median wait
shoal settings set gather.max.us=4000 placement.peers=8
# each load machine: 120 to 360 bytes, skewed keys, a linger of 5 ms and tailing readers are the defaults
shoal bench --bootstrap $BROKERS --topics 400 --partitions 100 --producers 4000 --rate $RATE \
    --warm-up 15 --seconds 220 --start-at $UNIX_TIME --share $I/50 --json share-$I.json
# afterwards
shoal bench --merge share-*.json --during 0-120,160-220
```

One run at each rate. That at 300,000 had no faults. In the other two our script set `placement.peers` only after nearly all topics were placed, so brokers
had the default of 20 peers. At 1.5 million the readers paused 250 ms between fetches (`--read-pause-ms`), which is a lighter load than the target's.

| Writes a second | Goal | 300,000 | 750,000 | 1.5 million |
|---|--:|--:|--:|--:|
| Two minutes: p50, p99 | p99 50 ms | 27, 36 ms | 42, **103 ms** | 61 ms, **over 1% failed** |
| The longest wait in them | | 3.0 s | 1.7 s | |
| Leaders moved by the stall | 0 | | 0 | 0 |
| From the kill until its 134 leaders had moved | | | 0.09 s | 0.09 s |
| From the cut until 13,333 had | 15 s | | 0.36 s | 0.42 s |
| The rack's minute: p99 | 2.5 s | | 0.33 s | **77 s** |
| The longest wait in it | 15 s | | 6.5 s | **failed** |
| Failed writes | 0 | 0 | 0 | **4.2 million** |
| Shares with a result | 50 | 50 | 50 | 50 |
| Acknowledged records, all read back | | 38 million | 174 million | 343 million |
| Violations | 0 | 0 | 0 | 0 |
| Outside CPU: the median machine, the busiest | | 54%, 85% | 73%, 95% | 76%, 100% |
| All brokers' cores, measured inside | | 24 | 48 | 60 |
| The same for a message | | 81 µs | 63 µs | 41 µs |
| The tunnel's thread on the median broker machine, and load machine | | 38%, 54% | 61%, 70% | 65%, 84% |
| A `ping` from the median load machine, and the slowest | | 1.3, 2.3 ms | 7.8, 37 ms | 25, 540 ms |

The times of leaders' moves are to the controller's commit, by clocks that agree within tens of milliseconds.

![p99 for each second at 300 brokers](figures-before-0.5.0/scale/full.svg)

**What stopped it** was the machines' network. Every machine pinged its peers throughout, which needs no broker.

- At 300,000 the 3.0 s was on one load machine, whose pings took 1.9 s at that moment.
- At 750,000 the slowest of each round of pings took about 50 ms, on the median machine. Across the 50 shares, a share's p99 followed its machine's
  ping (correlation 0.96). No share was under 89 ms, though, so the brokers' machines count too.
- That run's longest wait, 15.8 s, began in the stall. It was on the load machine with the slowest ping, whose pings then took up to 2 s. Only it and one
  other share saw a wait over 3.1 s.
- At 1.5 million, all failed writes were on three load machines, which lost about half a core to their hosts and had no answer to between a tenth and a third of their pings. Their requests timed
  out, and connecting again only added packets. The other 47 shares had no failure but were far from well: 30 of them saw a wait over 15 s. Brokers' tunnels
  were up to 96% busy. No live broker was fenced.

A broker itself used a fifth of a core at that rate. We expect a network that the kernel serves to do much better, but have not shown it. We asked for 256
machines with 1,433 cores, to halve each load machine's share, and they could not be started.

### 300 brokers, earlier

An older build with default settings ran on 150 machines of 4 cores, two brokers each, with up to 100 load machines of 3 cores and 3 ms between racks.
The cut was made in the tunnels, and some did not come back for minutes after it. Shares on such machines were still waiting when we gave up. Their writes
were not checked, and may have failed.

| Writes a second | 750,000 | 1.5 million |
|---|--:|--:|
| Two minutes: p50, p99 | 33, **143 ms** | 75, **502 ms** |
| Leaders moved by the stall | 0 | 0 |
| The rack's minute: p99, longest | 0.34 s, 4.8 s | 1.63 s, **18.5 s** |
| Shares with a result | **89 of 91** | **89 of 98** |
| In those: records checked, failed writes, violations | 158 million, 0, 0 | 320 million, 0, 0 |
| Outside CPU, the median machine | 92% | 97% |
| All brokers' cores, and for a message | 83, 110 µs | 108, 72 µs |

The 18.5 s began as the rack returned, when Shoal also fenced four brokers that it could not reach. We did not establish its cause.

### 30 brokers, beside Kafka

30 machines of 4 cores ran a broker each. Ten of 8 cores ran the yardstick's Java load: 400 producers, 4,000 partitions and 150,000 a second, in the shape above.
Round trips between racks were 3 ms. The systems took turns on the same machines, each with about a minute of warm-up. Shoal syncs before it acknowledges, and Kafka does not.

```sh
lab/yardstick/yardstick broker $SYSTEM --id $ID --rack $RACK --host $HOST --seeds $SEEDS --data-dir $DIR
lab/yardstick/yardstick init $SYSTEM --seeds $SEEDS  # once
lab/yardstick/yardstick load lab/scale/tenth.toml --seeds $SEEDS --share $I/10 --measure-at $UNIX_TIME
```

| Run | System | p50 | p99 of the minute | Longest | New leaders within | Outside CPU | A broker's cores, memory |
|---|---|--:|--:|--:|--:|--:|--:|
| 1 | kafka-quick | 24 ms | 13.7 s (13.4 to 14.1) | 19.1 s | 7.1 s | 100% | 1.42, 1,270 MB |
| 2 | Shoal | 14 ms | 88 ms (68 to 149) | 1.5 s | 0.6 s | 84% | 0.45, 40 MB |
| 3 | kafka-quick | 25 ms | 14.2 s (13.6 to 14.4) | 19.4 s | not recorded | 99% | 1.40, 1,280 MB |
| 4 | Shoal | 14 ms | 128 ms (114 to 180) | 1.6 s | 1.1 s | 81% | 0.32, 40 MB |

Percentiles are the median of the ten shares, with their range. CPU and memory are from before the fault. No write failed, and the check found nothing in any run. Kafka's machines
had no CPU to spare, and during its outage the load's were 85% busy with retries. Both may have lengthened it: its best on nine brokers is 5.4 s.

![p99 for each second at 30 brokers](figures-before-0.5.0/scale/tenth.svg)

### Every other run

| Brokers | Load | Outcome |
|--:|---|---|
| 6 | 30,000 a second for 15 s, from one machine | p99 69 ms; the tunnels' threads were up to 87% busy |
| 30 on 15 machines | 150,000 a second for 20 s | p99 43 to 47 ms over ten shares |
| 30 on 15 machines | The same for 90 s, with `gather.max.us` at 1,000, 2,000 and 4,000 in turn | p99 33 and 34 ms in the last two periods; 684 ms in the first, which held a 2 s stall |
| 30 on 15 machines of 6 cores | The same for 15 s, with four settings in turn | p99 46, 52, 44 and 41 ms; [the journal](scale.md) has them |
| The same | 100 s with a stall, a kill and a rack's loss; `gather.max.us=2000`, `placement.peers=8` | p99 41 ms, and 194 ms over the 40 s around the loss; none failed, 16 million checked |
| 30, 30, 300 | None | Our script gave the load a start time that passed during its set-up |
| 12 on 6 machines, at a6a1108 | `batching`, 60,000 a second | None failed. The rack's minute had a p99 of 262 ms, and the quick trigger moved 133 leaders in the quiet one |
| 6 of Kafka | The same with Java, 30,000 a second | None failed. The rack's minute had a p99 of 9.2 s |
| 63 on 21 machines | `batching`, 315,000 a second | None failed. The quiet p99 was 124 ms, and the rack's minute's 142 ms. The broker machines' files were lost to a fault of the script |
| 63, 63, 63, 150 | None | Two loads did not finish their set-up in time, and we cancelled two runs that had been started wrongly |
| 300 | None | Five machines' tunnels were not up, so the load could not finish its set-up |

`lab/scale/plot` draws the plots from the files in [lab/scale/](figures-before-0.5.0/scale).

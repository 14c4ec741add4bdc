# Where the time goes

This is 0.5.0. [Its successor ran in turn with it](full-size-in-turn.md).

## The questions for separate machines

1. At full size (300 brokers, 40,000 partitions of three copies, 4,000 producers, 1.5 million records a second), what does a write wait for, in the calm and while the
   controller's rack is lost and returns? How far is that from the machines' limit, and what breaks first under more load? The brokers alone need about 80 cores, so one
   machine cannot say. [The last run](quick-failover.md#the-answer) needed 250 machines, for their packets. Ten machines first prove the scripts and measure what a packet costs.
2. Do three brokers of eight cores, with disks of their own, hold the harder target at 1/40, and do several deciders help them? On one machine they share a disk, and leave the load too few cores.

## The main job at full size

**The rack's minute had a p99 of 2.6 s, where the goal is 300 ms.** Its median was 284 ms, its p99.9 5.0 s and its longest wait 15.8 s. No write failed, and all 143 million records were read again and found right.
Most of every wait is these machines' network, which is software on their own cores. Shoal's packets are what fills it.

This is **one run at full size, but for the 60 TB:** the cluster held 100 s of writes. It is `one-record-rack` with `--agent`, on `aaeb6b86` with [a trace](#the-method) and default settings.
150 virtual machines of 4 cores ran two brokers each, and 100 of 3 cores the producers and readers of `shoal bench`, with a linger of 5 ms and stock time-outs of 30 s. Their processors' speeds differed threefold.

| | Limit | Half, or typical | 90% | Last, or slowest 1% | Cores of the median machine meanwhile | Why the last were last |
|---|--:|--:|--:|--:|---|---|
| **A write in the calm** | **14 ms**; on the network as loaded, 136 | **281 ms** | | **3,818 ms**; p99 2,774 | *Brokers', of 4:* computing 0.55, sending and receiving 0.25, disk calls 0.15, other kernel work 0.13; **the tunnel 1.54**; taken by the host 0.45; idle for the disk 0.06, and for others 0.74 | Slower machines. Five load machines had 62% of the slowest 1%. A load machine's p99 follows what its host took (correlation 0.76): 1.9 of 3 cores from the worst. |
| … until it is first sent | 5 | 15 | | 1,075 | *The load's, of 3:* clients 0.52, **the tunnel 1.49**, the host 0.53, idle 0.45 | A producer keeps only five requests in flight, so we take it that these wait for earlier answers. |
| … until it is last sent | 0 | 0 | | 274 | | Refusals, which we did not trace. |
| … to the leader, and back | 3.3 | 105 | | 1,821 | A bare round trip took 51 ms, and 585 at the p99. | The load machine's own tunnel: 340 ms for the worst one's median round trip. |
| … until the leader has synced it | 0.6 | 12 | | 45 | The two data threads ran for 0.72 and **waited for a core for 0.63.** The disk was busy for 23% of the time, and a bare sync took 1.8 ms. | |
| … and has heard that both followers have | 3.3 | 101 | | 442 | | The slower of two round trips. No follower stands out. |
| … and that all have synced the commit | 2.2 | 47 | | 161 | | |
| The median write of each load machine | | 245 ms | 636 ms | 1,827 ms | | |
| **The loss:** a controller is elected | 0.2 s | 0.56 s | | | *Surviving brokers', of 4:* Shoal 1.04, the tunnel 1.49, the host 0.45, idle for the disk 0.09, and for others 0.93 | |
| It is noticed, and the fence committed | 0.20 s | 1.03 s | | | The controller's thread ran for 0.31 and **waited for a core for 0.56.** | The wait for silence had stretched with the round trip, to 508 ms. |
| Leaders have moved, on 200 brokers | 0.21 s | 1.11 s | 1.22 s | 1.50 s | | The last three had lost 1.4 to 2.0 cores to their hosts. |
| Connections are closed, by 100 agents | 0.21 s | 1.23 s | 1.35 s | 7.59 s | *The load's, of 3:* clients and agent 0.89, the tunnel 1.20, the host 0.39, idle 0.70 | The last two are the two worst load machines of the calm. |
| The writes that were cut off are sent again | 0.22 s | 2.2 s | 3.4 s | 9.6 s | | Each producer first needs metadata, and new connections to many leaders. We did not time those apart. |
| **Writes have resumed:** each load machine's longest wait in that second | **0.23 s** | **4.9 s** | **6.2 s** | **13.5 s** | | The same two machines, and a third that had lost a core. |
| **The return:** 100 brokers are registered | 0.01 s | 1.4 s | 7.1 s | 7.2 s | The controller's thread ran for 0.28 and **waited for a core for 0.70.** | Waiting for the controller, which committed no registration for 4.7 s, and replaced a voter meanwhile. |
| **All their copies are in sync** | **0.9 s** | **10.6 s** | **17.4 s** | **One not in 25 s** | *Returning, of 4:* Shoal 0.89, the tunnel 1.13, the host 0.36, idle for the disk 0.14, **and for others 1.48.** *Surviving:* 1.28, 1.65, 0.48, 0.04 and 0.47 | They wait for the survivors, which are full. The last one's host took 2.1 cores. |
| All their leaders are back | 0.9 s | 18.9 s | 23.2 s | The same one | | A copy must first stay in sync for a while. |

The price was high. 28,909 leaders moved in the minute, there and back. **The calm was not calm:** 13% of partitions were short of a copy, and over the whole run 18 brokers were demoted, and the controller changed twice before the fault.

### How the limits were counted

Just before the run, the idle machines' median round trip was 3.3 ms, and a sync of 4 KB took 0.57 ms.

- **A write** needs its linger, a round trip to the leader, [one and a half](early-commits.md) between brokers, and two syncs: 5 + 2.5 × 3.3 + 2 × 0.57 = 14 ms. With the medians under load, 51 and 1.8 ms, that is 136 ms.
  So the typical write takes 20 times the machines' limit, and twice what the full network allows.
- **The loss** needs 200 ms of silence, during which the election can take place. The commit takes a round trip and a sync, its spreading one and a half round trips, a client's metadata and new connection three, and the write 9 ms.
- **The return** must copy 25 s of records of about 320 bytes, which is 240 MB for each of 50 machines. [Such a disk](harder-target.md#the-question-for-separate-machines) took 277 MB a second. We did not time these disks, and others later took 3 GB in a second, so this limit may be much lower.

## More load, until it breaks

One run each, in the order 1.5, 0.3, 1.5 with other settings, 4.5, 12 and 24 million, on the same machines. Each lost the controller's rack for 25 s.

| Records a second | 0.3 million | 1.5 million | The same, fewer packets¹ | 4.5 million | 12 million | 24 million |
|---|--:|--:|--:|--:|--:|--:|
| The calm: p50, p99 | 85 ms, 0.74 s | 281 ms, 2.8 s | 222 ms, 2.0 s | 0.95, 3.7 s | 1.1, 18 s | 6.5, 107 s |
| The rack's minute: p99, longest | 0.84, 5.0 s | 2.6, 16 s | 1.9, 13 s | 13, 54 s | 42, 85 s | 89 s, failed |
| A bare round trip in the calm: p50, p99, ms | 11, 211 | 51, 585 | 46, 519 | 104, 826 | 116, 746 | 154, 768 |
| Brokers' CPU, and all packets, for a record | 338 µs, 11.7 | 106 µs, 4.9 | 93 µs, 4.6 | 42 µs, 1.9 | 17 µs, 0.6 | 9 µs, 0.2 |
| The fence is committed | 0.75 s | 1.0 s | 0.80 s | 1.7 s | 3.5 s | **16.8 s** |
| 90% of the rack is registered again | 1.1 s | 7.1 s | 4.8 s | 12 s | 16 s | 8.4 s |
| Its brokers that are whole within 25 s | 100 | 99 | 97 | **0** | **0** | **0** |
| New controllers, of which the fault explains one | 3 | 3 | 1 | 4 | 5 | 6 |
| Failed writes | 0 | 0 | 0 | 0 | 0 | **1.67 million** |
| Millions of records checked; violations | 29; 0 | 143; 0 | 143; 0 | 430; 0 | 1,146; 0 | 2,291; 0 |

¹ `gather.congested.max.us=16000` and `placement.peers=8` together. A quarter better in one run, on machines whose hosts vary as much, is no reason to change a default.

Throughput breaks last, since batches grow while producers wait: 17 million records a second were acknowledged in the last run. What broke, in order:

1. **From 4.5 million, the rack does not get back.** Half of the 25 s pass before it is registered, and the survivors are full. With two copies no write can do without a slow follower: three machines were the follower for half of the sampled waits over 20 s.
2. **Then the control plane.** At the return, the controller's turns took up to 1.1 s for 21,511 inputs, with 0.27 s of CPU, and it lost its post. The two brokers of a living machine were fenced for 16 s.
3. **At 24 million the 15 s for a new leader were missed,** since the election alone took 12.6 s. Brokers gave up on each other's connections 8,013 times in the 20 calm seconds, against 51 times at 1.5 million.
   They allow a fixed 500 ms for a connect, and that round trip's p99 was 768 ms. We take this for a cause of [the known fault](bugs/no-controller-unexplained.md), and have not shown it.
   As the backlog drained, over 100 partitions had no trusted replica up and elected the furthest log, and tails were set aside. We did not trace why. 0.07% of the writes ran into their two minutes. Nothing acknowledged was lost.

## What stands in the way

| | The measurement | What would follow |
|---|---|---|
| The machines' network | A packet costs 52 µs of the two tunnels. They take 380 cores, and all brokers 160. At a fifth of the rate a bare round trip's p99 is still 211 ms, so no system could show a p99 of 300 ms here. | Machines whose kernel serves the network. We have never had those. |
| Shoal's packets | A fifth of the records still makes half of the packets, and 58% of those of the brokers' machines. A broker has 20 peers, so few records share a frame. | Fewer peers, and longer gathering under congestion. They took a fifth off the typical write, nearly all of it between brokers. |
| The controller shares its machine | Its thread waits for a core 1.8 to 2.5 times as long as it runs. | A higher priority for that thread, or fewer partitions for voters. Neither was tried. |
| Fixed time-outs between brokers | The 500 ms above. | Let them stretch with the round trip, as the wait for a rack does. |

No function of a broker stands out: `memmove` has 7% of its computing, and the next 3%.

**Wrong guesses.** We expected a fifth of the rate to take the network out of the way, and 12 million a second to fail writes.
We cannot compare with [the last run](quick-failover.md#the-answer): a record then took 82 µs, but at a fifth of the rate those hosts gave a round trip's p99 of 48 ms, and these 211. No older build ran beside this one.

## The method

`lab/scale/fleet/phases` makes the rows of the loss and the return from the logs, and the cores from the kernel's account of every thread. `perf` on five machines, for 4 s, divided the brokers' 1.08 cores.
The windows are the 20 calm seconds, the 2 s after the loss, and 1 to 17 s after the return. In-sync sets are read about once a second, and clocks agree within some tens of milliseconds.

The steps of a write come from `ea791f0e`, which is not in the product. Producer and leader each print their own times for the same one record in 1,024, and its `traces` joins them, 28,649 in the calm.
"Typical" is the mean of the middle tenth, and "slowest 1%" the mean of those, so that the steps add up. The way to the leader and back is what remains, and includes the wait for the broker's turn.

- A machine that loses power falls silent, and its brokers are killed. Its page cache survives, so this does not test syncing.
- **The Java client did not run at this size.** In a trial on ten machines it left its own 3 cores 5% idle, and so would have measured itself.
- One run at 30 million is missing. We ended it by mistake while its rack was dark, and the routes that this left behind spoilt the next start. These runs took 470 core-hours, and those below 30.

## The harder target at 1/40, on brokers of eight cores

**It is not held, and more deciders do not help.** The row `calm` missed all three of its bounds (15, 40 and 200 ms) in every run, so we ran no other row. No write failed, and each run's 11.4 million records were found right.

Three brokers had 8 cores and a disk each, and nine machines of 5 cores ran the load, through proxies and with TLS: 250,000 records and 125 MB a second. No delay was added between zones.
The build is `299a39ee` with the trace, before `ab55699e` mended a stall of the WAL. Each run measured 30 s, and the counts took turns.

| | One decider | Two, the default | Four | Kafka, with a quick session, once |
|---|--:|--:|--:|--:|
| Median, ms | 61, 51, 90 | 85, 63, 48 | 50, 47, 103 | 36,900 |
| p99, s | 1.1, 0.33, 3.1 | 3.2, 0.33, 0.28 | 0.55, 0.27, 3.0 | 50 |
| Longest, s | 3.3, 0.70, 6.0 | 5.0, 0.71, 0.50 | 1.4, 0.70, 6.6 | 57 |
| p99 of the one-record producers, ms | 203, 231, 260 | 276, 215, 201 | 169, 205, 296 | 3,352 |
| Brokers' CPU for a record, µs | 20, 22, 20 | 24, 27, 26 | 30, 30, 28 | It did not keep up |
| Most cores that a host took from a broker | 0.8, 0.4, 1.6 | 0.6, 0.9, 0.4 | 0.5, 0.1, 1.5 | 0.1 |

- **No thread of Shoal's is full.** With one decider the data thread ran for 51 to 65% of the time, and about half of each machine was idle. So deciders have nothing to relieve here, and two cost a quarter more CPU, and four 40% more.
- **The typical write waits for the links between brokers.** In the middle run with two deciders, its 62 ms were 10 until it was sent, 14 to the leader and back, 3 for the leader's sync, 25 more for the followers, and 11 for the second round. The limit is about 14.
  The tunnel's busiest thread ran for 70% of the time. So these machines could not show a p99 of 15 ms for any system.
- **The p99s of seconds are heavy producers that fall behind.** Over 95% of those waits pass before the write is sent. A stock producer has 80 KB in flight for a partition, so once a write takes 80 ms it cannot keep up 1 MB a second, which is what the hot partition's producers write.

Four earlier runs, with two, one, four and two deciders, had medians of 96 ms, 5.2 s, 273 ms and 2.1 s. The host took 1.5, 3.7, 1.5 and 3.3 cores from one broker. In one of them, TCP's own round trip to that broker was 30 to 83 ms, with up to 3 MB queued, and 4 to 5 ms between the others.
We then replaced that machine. With three brokers every write waits for the slowest, and a broker was found to lag only three times in those runs.

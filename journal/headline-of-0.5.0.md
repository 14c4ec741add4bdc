# The main job against 0.4.0, and how many deciders

## The problem

With eight [deciders](deciders.md) the headline had become slower than 0.4.0, and dearer. The default was lowered to four without a measurement.

## The count

`rack-loss-stock` at half its length: 14 s of warm-up, and 30 s, with the rack dark from second 5 to 25. So its p99 is higher than the full minute's. Release builds of 0a88f6ce and aaeb6b86 took turns on a quiet machine of 32 cores. No write failed.

| | Median, ms | p99 | Longest | CPU a message, µs | Memory, MB |
|---|---|---|---|---|---|
| 0.4.0 | 13.0, 13.8, 13.6 | 80, 56, 59 | 492, 536, 542 | 91, 97, 95 | 137, 150, 142 |
| One decider | 10.0, 9.8, 11.8 | 50, 46, 49 | 524, 510, 502 | 114, 116, 118 | 151, 156, 157 |
| Two, once | 10.2 | 50 | 514 | 119 | 169 |
| Four | 10.4, 14.1, 11.3 | 49, 73, 90 | 482, 488, 477 | 127, 113, 126 | 202, 199, 206 |

The host took 0.8 cores in the second run with four. Four miss the goal of 1.3 times the CPU, and one cannot hold a dense broker. **The default is two.**

That choice has a price on dense brokers. These are three turns of 4021e846 on eight cores, with the load of [the earlier trials](deciders.md#what-it-gains), for 3 s each.

| | Two deciders | Four |
|---|---|---|
| A third of a target broker, with TLS: median, ms | 16, 16, 21 | 15, 17, 12 |
| Its p99 | 330, 628, 812 | 950, 601, 101 |
| Its cores | 5.6, 5.2, 5.8 | 6.4, 6.0, 5.8 |
| 12,000 logs of one copy on disk, offered 315 MB a second | 234, 216, 249 | **281, 268, 290** |

So a broker with thousands of busy partitions should be given `--deciders 4`. A count that followed the load would need a restart, since the logs are dealt at the start.

## One-record requests

Thousands a second from 2,000 connections to one leader, in memory, in the same sitting. Each row adds to the one above it, unless it says otherwise.

| | One core | Two |
|---|---|---|
| 0.4.0 | 59, 55, 61 | 85, 115, 115, 98, 109, 114 |
| With the default of two deciders, and so one on these | 52, 50, 50 | 94, 101, 100 |
| **Less waiting for memory** | 54, 57, 57 | 97, 98, 98 |
| **A sixth of the clients stay on the data thread,** and not a quarter | | 101, 101, 107 |
| Not kept: clients get 2 ms of a turn, and not 1 | 54, 63, 55 | 105, 104, 110 |
| That with a quarter staying | | 100, 80, 111 |

**The goal of no fewer than 0.4.0 is missed,** by about 5% on one core and 10% on two, before [the stall](#eight-cores-a-stall-while-the-wal-grows) was mended. Longer turns gain no more than runs differ by, and every write would wait for them five times.

The slowdown has no single cause. On one core the kernel's part of a request is as it was, and ours grew by 16%, or 1.2 µs. No function has more than a tenth of that: it is the layers between the API and the logs,
and what each write is now checked for. So we took time from the largest items that both releases share. Together these three took 7% off the data thread's own code in a profile. They were not timed apart.

| Change | Of about 11,000 parts of the data thread, on two cores |
|---|--:|
| A write is fetched ahead when it goes in. That had been done when its I/O thread reported it, milliseconds earlier on a full broker. The scheduler no longer looks into it meanwhile. | Under 100 |
| The list of a connection's unanswered writes is fetched ahead of its reply | About 100 |
| The fair queue keeps those that arrive in order in a ring, and only the others in its tree | About 200, and 50 on the I/O thread |

The limit is the kernel's: its sockets take 55% of a request on one core. Without any work of ours a core would serve about 100,000.

### Eight cores: a stall while the WAL grows

| | Thousands a second | p99, ms | Cores |
|---|---|---|---|
| aaeb6b86's sitting, three threads of load: 0.4.0 | 216, 200, 171 | 14, 17, 17 | 4.4 to 4.8 |
| Four deciders | 186, 197, 174 | 26, 25, 28 | 5.1 to 5.4 |
| 4021e846's, eight threads of load: 0.4.0 | 189, 230, 219 | 21, 14, 15 | 4.3 to 4.7 |
| One decider | 172, 189, 146 | 32, 25, 27 | 3.9 to 4.0 |
| Two | **168, 162, 154** | 26, 27, 28 | 4.1 to 4.4 |
| Four | 165, 172, 158 | 28, 25, 29 | 4.5 to 4.8 |

**We had guessed that the load's three threads were the limit,** since no thread of the broker was full. Eight made it no faster.
The medians were within a tenth or two of 0.4.0's, but the p99 had doubled with any count of deciders. We next suspected the admission of writes, which has changed. Both guesses were wrong.

A profile's samples, counted for each thread in steps of 4 ms, showed it at once. Several times a second all threads stood still for about 10 ms, while the WAL's was full in `fallocate`.
Since 5d7f90d0 a growing WAL writes no zeros under a frame of 128 KB or more, and takes the room by that call. **It asked for the file from its start,** and a file system in memory then visits every page of hundreds of MB.
A sum over the whole run had hidden it, as 1% of the samples. On a disk the call visits extents, and its cost there was not measured.

It now asks only for the new part, and the tests of slow volumes fail otherwise. These are six turns **on a busy machine,** whose host took up to four cores. The mended row is 4021e846 with a preloaded library that narrows the call in that way.

| | Thousands a second | p99, ms |
|---|---|---|
| 0.4.0 | 199, 116, 148, 158, 151, 131 | 18, 47, 24, 23, 23, 28 |
| With the stall | 105, 113, 137, 130, 130, 118 | 45, 38, 30, 36, 34, 39 |
| Mended | 131, 153, 162, 179, 152, 126 | 38, 26, 37, 20, 29, 33 |

It gained in every turn, and its mean is that of 0.4.0, for about 15% more CPU with its two deciders. In three more turns ab55699e itself served 211, 152 and 162 thousand, and 0.4.0 138, 98 and 100, and the call had left the profile.
Other work then took two thirds of the cores, which harms a single thread more, so that shows no lead. **No quiet machine has confirmed the gain.** All figures in memory above, and in [the earlier trials](deciders.md#what-it-gains), may have the stall in them.

## The headline's goals

**The p99 of 25 ms and the median of 8.5 are missed,** and the longest wait lies on either side of 500 ms. The CPU is within 1.3 times that of 0.4.0, and leaves next to nothing to spend.

- A minute's p99 allows [600 slow ms](rack-loss-tail.md). With one decider the 5 s of the loss took 307 to 322, and those of the return 240 to 347, where 0.4.0's took 505 to 576. That leaves nothing for the other 50 s, in which the load's own collector costs about 300.
- In the dark the data threads take 3.8 cores, of which 2.2 are the kernel's. The largest item, with 0.7, is the release of a lock with interrupts off, which we take for waking the other end of each socket. Of our own functions, none has more than 0.04, and copies 0.09.
- The return is dear because three brokers replay and catch up on the survivors' own cores and disk. The load keeps its 16 cores 80 to 90% busy throughout.

Four ways to take a turn alternated every 3 s within a calm minute of that load (4021e846, `SLOTS=4`). The host took whole cores in all three runs, and the first is left out for that.

| | Median, ms | p99 | The brokers' cores, busy |
|---|---|---|---|
| As it is | 11, 11 | 53, 30 | 0.46, 0.44 |
| Clients get 3 ms of a turn | 11, 11 | 39, 29 | 0.43, 0.43 |
| Every sync is handed over | 13, 12 | 26, 39 | 0.55, 0.55 |
| 3 ms, and the thread waits for every quick sync, however long its turns | 12, 11 | 36, 23 | 0.44, 0.43 |

None lowers the median, and handing over costs a fifth more CPU. The p99s follow the host more than the way, so nothing was changed. The last row deserves a quiet sitting, and the tests of fairness.

## Not measured

- The headline at full length with two deciders, or with the changes to the scheduler. [The manual's figures](../docs/performance/benchmarks.md) are taken apart from these.
- Whether the packaged build, which inlines across crates, closes the gap on one and two cores.
- What a decider costs a light broker was profiled, and not lowered. From one to four, our own code on the data threads grew by 8%, in what each decider does once a turn, with no item over 0.012 cores.

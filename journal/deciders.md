# Several deciders

One thread decided everything in a broker. It was full at a quarter of a target broker's work, at about 210,000 one-record requests a second, and at 160 MB a second over 12,000 logs,
while half of eight cores idled. [The cut at the partition](data-plane-cut.md) had drawn the line. This entry is about the threads on either side of it.
[The WAL](stores-on-one-wal.md) and [the links](lanes.md) have their own.

## The design

A partition hashes to one of 64 *lanes*, and a broker deals the lanes among its *deciders*: two from four cores on ([up to 8 at first](#the-headline-with-eight-deciders), then [up to 4](headline-of-0.5.0.md)). A decider has its own replicas and store. The *front*
is the rest of the old data thread: the scheduler, the API and the coordinators.

| | At home | Away |
|---|---|---|
| When | Always, on a broker with time to spare | From when the data thread takes 0.8 of a core without its sockets, until all together have taken under 0.7 for a second |
| A write, or a link's section | Is carried out at once | Joins a batch of orders. Notices and frames come back in a report. |
| A fetch's question, a coordinator's append, a look-up | Is answered at once | The same: the front *borrows* the decider |
| An image, a health check | One step of all deciders | The same, once each has carried out its orders |
| A sync | The front starts it, and may wait for it | A decider starts it, and the WAL's thread wakes the deciders. The front is passed by. |

The hash is that of [the shards](sharding.md), with its bits reversed so that `lane % count` is an arc of the circle.

## Options

| Question | Option | Verdict |
|---|---|---|
| How the front reads a log | Messages for everything | Not built. Fetches, three coordinators and the tools would all have become asynchronous. |
| | A lock for each call | Not built. A fetch asks three questions for each partition, and each would wait behind the decider's next piece of work. |
| | **The decider lies on a desk between turns, and the front takes it** | Chosen. The thread puts it down after at most 32 writes or one section. At home the front simply never gives it back, so both modes are one code. |
| Fork and join in each turn | | Not built. It would be as simple as one thread, but the front and the deciders would never overlap, and the front has half of the work. |
| The first decider stays on the front | | Not built. It would spare borrowing for facts about the broker, and load the one thread that cannot be divided. |
| Look-ups | Split among deciders, and joined | Not built. They stay on the front and borrow, so they keep one budget and one order. |
| Coordinators | Their topics on one decider | Not possible: a lane is a function of a partition's id, and those topics' ids are not fixed. They borrow. |
| Idle deciders at home | All have every turn | Built first. With four, a light load's median was 1.1 ms against 0.7 (one run). Now only those with work or a deadline have a turn, and it is 0.7 against 0.6. |

## What had to keep its order

What the front finds in a borrowed decider may be ahead of the notices that it has read, and behind the orders that it has given. Nearly all of that could already happen within a turn. These could not:

- **An image waits for the writes before it.** A mirror's planned promotion closes a topic by an image, and must see no write after it.
- **The notices of an image come with it.** Or a coordinator could write in an epoch that it has not loaded.
- **A write under a quota is charged in advance,** and refunded if nothing is stored. The receipt would come after the next write had been let in.
- **A lent session needs its first view in the same message,** so the front borrows the decider for that one push.
- **A sync that has ended may not overtake one** that is on its way to the front from before the deciders left. No test has that: none of 570 seeds came to it.
- **A decider's time never goes back,** though two threads read the clock. No test shows this, since the simulator has one clock.
- **A decider stalls when the front does.** It hears its peers only through the front, and would blame them. We found that by reading, and only a unit test has it.
- A response to a write names the log's start. Asking for that would have borrowed a decider for every write, so it now comes with the outcome.

**A wrong guess:** that the controller takes two requests as it takes one. Each decider reports its own logs, all in step. With the inbox's limit lowered, the first request filled it every time, and the other
decider's partitions had no leader for minutes (one seed). A full inbox now takes the rest of a broker's requests of one kind.

## What it gains

Release builds in turn, three times, on a quiet machine of 32 cores: 0.4.0, and b15071cb or nearly, with one decider and with the default. The load is that of an independent check of 0.4.0, on loopback. It checks
error codes and gaps, and not contents. Brokers have eight cores unless a row says otherwise. Data is in memory but for the 12,000 logs. Trials last 2 to 4 s, so none shows a steady state.

| | 0.4.0 | One decider | The default | The goal |
|---|---|---|---|---|
| One-record requests, thousands a second: 2,000 connections, one leader | 178, 197, 203 | 167, 167, 182 | 199, 195, 199 | Twice 0.4.0: **missed** |
| With four in flight on each | 324, 278, 293 | 256, 205, 277 | 355, 347, 364 | |
| Three leaders, each | 102, 108, 114 | 98, 100, 114 | 125, 130, 139 | |
| One leader of one core | 50, 58, 58 | | 48, 48, 53 | No fewer: **missed** |
| Of two cores | 111, 95, 111 | | 94, 92, 110 | No fewer: **missed** |
| A third of a target broker, with TLS: write median, ms | | 45, 47, 32 | 20, 12, 11 | Half: **missed** |
| Its p99 | | 2,304, 2,114, 1,458 | 767, 241, 59 | |
| Cores: the data thread; the broker | | 0.97; 4.3 | 0.36; 6.2 | |
| 12,000 logs of one copy on disk, offered 310 MB a second | | 124, 165, 154 | 280, 302, 302 | 300 to 510: at its edge |
| Its p99, ms | | 3,908, 3,110, 3,340 | 1,339, 872, 978 | |
| 5,000 writes a second: median, ms; cores | | 0.6, 0.6, 0.6; 0.70 | 0.7, 0.7, 0.7; 0.69 | No cost: **nearly** |
| The same with eight deciders, as on 16 cores | | | 0.9, 0.8, 0.8; 0.71 | |
| A lone producer, thousands a second | | 1.9, 2.1, 2.2 | 1.9, 1.8, 2.0 | |

The host kept the cores waiting for 15 s in the first run of the mix, the logs and the three leaders, and for at most 3 s in the others. Only one broker has readers in the mix.

- **Twice 0.4.0 is beyond this machine's sockets.** A request costs the I/O threads 18 µs, mostly in the kernel, and the broker 29 in all. Eight full cores would make 270,000. They used 5.8, and no thread was full, so the rest is waiting between threads.
- **With one decider this build is 5 to 20% slower than 0.4.0.** The router, the switchboard, the WAL's lock and all else since that release are in that difference, and were not measured apart.
- **Half of the target needs about nine cores.** In one run each, two deciders carried 40,700 of its 46,200 writes a second, and four 36,200, with waits of seconds. The I/O threads take more than half of the CPU.
- **Threads cost CPU.** At a third of the target the front and the deciders take 1.9 cores, where one thread nearly kept up with 1. Letting deciders gather for 400 µs saved a twentieth of theirs (one run). Forced away at a light load, they doubled its CPU and its median.
- With 12,000 logs in memory and eight deciders, one run stored 370 MB a second. The one thread that writes segments then took 0.76 of a core.
- Six I/O threads in place of seven gave 210, 193 and 217 thousand. That is too little to act on.

## The tests

Three quarters of the seeds give brokers several deciders, drawn anew at each start. A third keep them at home, a third away, and in a third they wander. A thread's turn may be 20 ms late, and may stop after any order.
The simulator has one thread, so it sees no race within a turn: the desk's locks and the WAL's lane meet real threads only in `crates/shoal/tests/faults/deciders.rs` and under load. `DECIDERS=1` runs any script with several.

## What is left

- **The front is the next limit for small requests,** at 2.5 µs each with four in flight on a connection and 3.7 with one. Its profile is flat: the scheduler 30%, the API 25%. Only a scheduler and an API for each I/O thread would divide that.
- **Link frames and pushes still cross the front,** as whole sections. Each crossing waits for its turn.
- **Groups, transactions and fetches that are not lent run on the front, and borrow.** A decider stands still meanwhile. That was not measured under load.
- A broker has a thread for each decider or for none. Two threads took a quarter less CPU than four for the same one-record load.
- The counts for other machines than those of eight cores are not measured.

## The headline with eight deciders

`rack-loss-stock` ran three times in turn with 0.4.0, at `91843937`. Its nine brokers share 16 cores, so each then took eight deciders. No write failed.

| | Median, ms | p99 | Longest | Readers' p99 | CPU a message, µs | Memory, MB |
|---|---|---|---|---|---|---|
| 0.4.0 | 13.1, 13.3, 13.3 | 58, 34, 35 | 540, 498, 520 | 45, 34, 34 | 94, 93, 92 | 148 to 160 |
| Eight deciders | 13.9, 15.7, 14.3 | 40, 71, 48 | 515, 490, 492 | 41, 64, 47 | **137, 186, 134** | **301 to 321** |

The host was busy in the last two of those runs. Leaders moved after 344 to 348 ms, against 265 to 276. In [another sitting](rack-loss-tail.md), builds with one decider had a median of about 10 ms, for 111 to 118 µs.
So deciders at home are probably not free, as we had believed, though no sitting has compared the counts on this workload.
The default now ends at four, the only count whose gain was measured. **The headline has not been run with four.** The cost is untraced: begin with what each decider keeps and sends for each peer.

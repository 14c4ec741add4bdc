# Socket threads that the data thread does not wait for, and short turns

Loans have since been replaced by [I/O threads](io-threads.md). The queues and limits that are described here have since been replaced by [one scheduler](scheduler.md).

## The problem

[The crew](many-cores.md) and the data thread took turns, so a broker used 1.8 cores however many it had. And near its limit a
broker missed a p99 of 50 ms long before it failed to keep up. On one core it carried 130,000 one-record writes a second, at a median
wait of 175 ms, and held the p99 only below 60,000.

## Lending

| Option | |
|---|---|
| Socket threads own the connections, each with its own epoll | The data thread would not even see events. But a lone producer would pay two hand-overs, or connections would have to migrate with the load. Every limit on clients would become state that threads share. Not built. |
| The data thread lends connections, and gets them back by mail | Chosen. It keeps the one epoll and every decision about clients. Lending nothing is the same code as lending everything. |

A loan is some connections, to be written and perhaps read and parsed (`server/src/net/lending.rs`). Events and frames that come
for one meanwhile are kept for its return. Links' loans go ahead of clients'. A broker lends while its data thread's work takes more than 0.8 of a core, or
while clients queue, and then only eight or more socket calls at a time. Otherwise the threads do not exist. When they fall behind,
the data thread takes loans itself, which is how two cores get used evenly.

Socket threads keep no [accounts](request-costs.md). They stop parsing 50 ms after a loan was made, even in the middle of a batch, and
leave what remains to the data thread, which charges for it. So decompression bombs cannot keep a link waiting for a thread.

## Short turns

Lending alone helped less than we had expected (the second column below). At 200,000 a second the broker kept up, yet the median was 63 ms.
A turn read every client that was ready, so turns grew until several requests shared each read. But a write needs about five turns,
between its leader and its followers, and each of them was now that long. Lending added three more.

Now clients' events wait in one queue, and a turn takes 64 of them. Links and the disk are attended to in
every turn. A write waits for the other clients once, and that one wait is what lets requests share reads and replies.

## Waiting for memory

What is left on the data thread is mostly cache misses. Finding a producer's last batches was 11% of its profile, and adding a batch to
its log's tail 6%, nearly all at one instruction each. A follower now looks up the producers of 32 batches in one tight loop, so that
the misses overlap, and a tail prefetches the room for its next batch. In a profile of a saturated broker on one core, those two and
the journal's list fell from 11.7% to under 6%, the new loop included.

## Figures

Median and p99 in ms, of one-record writes on three brokers. Each is one trial of 4 s on a quiet machine.

| Cores | Rate | The crew, 02ccf13 | Lending alone |
|--:|--:|--:|--:|
| 1 | 60,000 | 24, 175 | 18, 41 |
| 1 | 80,000 | 92, 232 | 77, 162 |
| 4 | 140,000 | 69, 129 | 19, 36 |
| 4 | 200,000 | 107, 197 | 63, 131 |

With short turns and prefetching as well, on two cores of a faster but shared machine, with the data in memory, one trial each:

| Rate | The crew, 02ccf13 | Now | Cores used, before and now |
|--:|--:|--:|--:|
| 200,000 | 22, 58 | 8, 28 | 1.24, 1.22 |
| 260,000 | 50, 186 | 8, 19 | 1.25, 1.42 |
| 320,000 | not run | 14, 41 | 1.58 |

All of it (ee2e366) on another quiet machine, which was faster than the first. Each figure is the p99 in ms of one trial of 4 s, and neither
side's limit was bracketed on four cores:

| Cores | The crew, 02ccf13 | Now |
|--:|---|---|
| 1 | 20 at 60,000 | 29 at 70,000, 48 at 80,000, 89 at 95,000 |
| 4 | 17 at 120,000 | 15 at 210,000 (31 at 200,000 under a profiler), 24 at 260,000 |
| 6 | not run | 16 at 210,000, 29 at 260,000 |

In the same sitting, one run each of 12 s, old and then new:

| | p50, ms | p99, ms | CPU a message, µs | Largest broker, MB |
|---|---|---|---|---|
| `steady` | 10.6, 10.6 | 15.8, 15.6 | 101, 96 | 85, **101** |
| `firehose` | 12.2, **18.5** | 25.8, **33.8** | 1.54, **1.96** | 115, **161** |

The host took cores away during the new `firehose` run, but probably does not explain it all: in the first sitting, full batches at 750,000 a second
also took 0.88 of a core with lending and 0.75 without, at medians of 15.9 and 13.4 ms. Such a load is near the 0.8 of a core at which lending begins, though
its data thread is half idle. Lending now goes by the data thread's own time and that of its loans, and needs only one threshold. In three runs in turn on a
quiet machine, `firehose` then took 1.62 to 1.63 µs a message where it had taken 1.77 to 1.88, and its median fell from 16 to 18 ms to 12. 02ccf13 took 1.51 to 1.62 µs on
another such machine. One-record batches on four cores were unchanged at 150,000 a second (p99 18 to 21 ms against 18 to 20), and perhaps worse near the limit: 48, 48 and 72 ms
at 260,000, against 38, 45 and 55. Stalls of seconds struck `firehose` in four of twelve runs on those two machines, always in the build that ran first of its pair, and
in the two where we timed the disk its syncs were then four times slower. So they seem to be the disk's, but the order was never swapped.

The data thread is still the limit. It appends every message three times, once as a leader and twice as a follower, and in no trial did
a broker use more than 2.6 cores.

A light load does not notice either change. In three alternating runs on a shared machine, with the data in memory, 15,000 a second took
0.23 to 0.25 of a core against 0.22 to 0.25, at the same p99, and a lone producer waited 1.4 to 1.6 ms against 1.5 to 1.6.

## Wrong guesses, and what we left

- **That 5,000 idle connections cost 77% of the p99.** They cost nothing: 17.7 ms against 17.8, in one run in which they came first.
  In the published runs they came straight after a neighbour that wrote and then deleted 600 MB on each broker. With nobody in that place
  the p99 was 20.1 ms, which is only part of the old figure. `yardstick/neighbours` now has them first.
- **That the work on data safety had made messages dearer.** Two runs each at a light load gave 0.26 and 0.26 of a core before it, and
  0.27 and 0.24 after.
- **That there were packets to save.** Of the 2.4 to 2.8 a message at these rates, two are the request and its reply. We take most of the rest to be the
  client's acknowledgement of the reply, which a broker cannot prevent. At a light load, the consumers and the links add the others.
- **The tail of full batches in memory** is not settled. At a million a second, one trial had a p99 of 282 ms, and its journal thread spent
  27% of a core in the kernel. The next had 37 ms and 16%. It kept the allocator from returning memory, but it also reused the pages that the
  first had touched, and a virtual machine pays its host for each fresh page. Both point to fresh memory, and we do not know whose.
- **Huge pages** took the median at 200,000 a second from 63 to 36 ms in one trial, before turns were short. They cost 32 MB more, and stay off.

# What had made a calm broker dearer, and what held a busy one back

## The problem

On `steady` a message took 9 to 27% more CPU than at cfeff3c, and a broker's peak was 130 to 143 MB in place of about 110. Compressed batches took a tenth more CPU. Nobody had profiled any of it.
And a broker with cores to spare missed a p99 of 50 ms while its data thread was a quarter idle.

## How these steps were measured

**Every figure here is one trial of 4 to 6 s on a shared machine with a load of 60 to 250,** at a high priority. Unless the disk is named, data was in memory and a sync was two sleeps of 80 µs.
[The rates on a quiet machine](../docs/capacity.md) are in the manual.

We ran up to four builds at the same moment, on cores of their own. That was not enough: two builds that do the same on one core took 24.5 and 29.5 µs, since the host treats some cores better than others.
So the clusters then **swapped cores twice a second,** and the same pair of builds seems to repeat to within 2 or 3%. The swaps spoil the p99, and may flatter a step that helps cold caches.
With several cores we also pinned each thread. Otherwise the kernel put two busy ones on one core beside the machine's other work, and 140,000 writes a second had a median of 82 ms in place of 18.

## The regressions

| Symptom | Cause | Now |
|---|---|---|
| CPU on `steady` | **Its brokers had I/O threads,** though one thread was only half busy. Any moment with 64 waiting clients brought one. It left only after twenty windows in a row under 0.6 of a core, which never came. They took 9.5 µs a message, and 9.7 of 95 under `shoal bench`; most of that is moved work, and the whole rose by 4% over cfeff3c. | They leave by the mean over 200 ms for each thread, at 0.8 of a core in all, and come at 0.9. They took 0.1 µs in two runs of `steady`. |
| Memory under `steady`: 66 MB against 58 | Presumably those threads' heaps | 58 MB, and 55 with the last row |
| Its peak | The final check has twelve consumers read everything at once, and [large responses](read-path.md) could take 128 MiB. | With 64 MiB the peak was 129 MB, and with even shares of 32 MiB it was 113. They now fill 43 MiB, which was not measured. |
| Memory with compressed batches: 86 MB against 64 | A batch of 2 KB closes its log's open pack, whose room of up to 8 KB stayed allocated and uncounted. Batches on both sides of that size wasted most of each pack. | Such a pack is shrunk: 62 MB against 82 before, and 59 at cfeff3c. |
| CPU with compressed batches: 5.7 µs against 5.2 | The profiles have the same shape. Turns are no longer taken in pairs, so there are more syncs, and [smaller frames are written twice](cheaper-second-round.md#what-lost). That buys a median of 12 ms in place of 16. | 5.4 and 5.5 µs against 5.2, by the steps below. **The rest stays.** |

The first showed only where a broker sees several cores, and only after a stall. Every trial of the last round had pinned a light broker to one core. In one trial here the old rule never brought a thread, and both took the same.

## A busy broker waited on purpose

We timed the parts of each turn, at 260,000 one-record writes a second on seven cores. Of 1.6 ms, **0.6 went to the sync that the data thread made itself,** and 0.15 to the beat.
It [makes a sync itself](sync-in-the-turn.md) if its turns are short. With I/O threads they always are, however busy it is. A write takes about ten such turns, which is the wait that [we could not explain](io-threads.md#what-is-left).

| Two cores, 175,000 or 150,000 a second | Median, p99, ms |
|---|--:|
| 150,000, before | 22.5, 210 |
| The same, handing every sync over, and with a quarter of the beat | 10.8, 29 |
| 175,000, only handing syncs over | 22.3, 55 |
| The same with half the beat, and a third of the clients on the data thread in place of a quarter | 23.9, 66 |
| The same with a quarter of the beat, and a quarter of the clients | 16.7, 41 |

A fixed quarter would quadruple the packets of a broker with twenty partners, where [packets are the limit](gathering-under-congestion.md). So the beat now ends once it has gathered **eight requests for each partner and for the sync.**
That is about a quarter in these trials, and changes nothing for `steady`. As built, with the steps below, 160,000 a second took 11.8 and 33 ms in place of 17.2 and 53, for 4% more CPU.
On seven cores one trial at 260,000 showed no gain (20, 165 ms against 20, 41), and a later one held 300,000 (18, 42). On one core we could show none: 23 ms against 20, at 85,000.

## Less for each message

CPU in µs a record, and in brackets the part in user space. Each pair ran at the same moment.

| Step | `light` | `one-record` | `compressed` |
|---|--:|--:|--:|
| Freed blocks are kept in arrays and not in lists, and pass between threads in magazines | 65.0 to 63.8 | 29.9 to 30.6 (13.5 to 13.2) | 6.05 to 5.96 |
| Blocks of up to 64 KB are kept too, and a window for decompressing begins with room | 63.8 to 63.8 | 30.6 to 30.2 (13.2 to 12.3) | 5.96 to 5.90 (3.03 to 2.85) |
| Fetching ahead with `prefetchw` in place of `prefetcht1` | 67.2 to 63.8 (33.2 to 29.2) | 27.4 to 27.0 (11.5 to 10.5) | |
| The build as one unit, which only packages get | 65.0 to 60.2 | 29.9 to 29.2 (13.5 to 12.1) | 6.05 to 5.79 |

The first two are each within the noise. With I/O threads the allocator had been 4% of the profile, but the magazines showed no gain on two cores either (25.9 to 26.8 µs, without the swaps).
The third is the surprise: [fetching ahead had gained nothing](sync-in-the-turn.md#fetching-ahead-at-every-step), and we had blamed the page tables. We take it that the line came for reading, and had to be asked for again. The machine has no counters to confirm that.
The build as one unit took 12 minutes here, so tests and measurements do without it.

All steps together, but for that last one:

| Median, ms; CPU, µs | cfeff3c | 0.2.0 | Before | After |
|---|--:|--:|--:|--:|
| Nine brokers, shaped like `steady` | | 18.9; 82.9 | | 15.3; 74.1 |
| `tls` | 10.9; 60.1 | 11.7; 61.7 | 8.5; 60.9 | 8.5; 58.5 |
| `compressed` | 16.8; 5.22 | 14.5; 5.82 | 12.2; 5.68 | 12.4; 5.38 |
| `one-record` at 85,000; user space only | 72; 14.6 | 23; 14.1 | 20; 11.9 | 23; 10.4 |

## What lost

None of these was more than a switch or a setting.

| | |
|---|---|
| Answering clients before the turn's sync | 0.5 ms off a median of 13.2, for 4% more CPU. A shorter beat buys the same. Writing the links then too added 7% of packets, and gained nothing. |
| Reno in place of BBR | 21, 44 ms against 20, 41 on seven cores, and 17, 41 against 18, 45 on two. We had suspected its pacing of the links. |
| Huge pages (`MIMALLOC_ALLOW_THP=2`) | 3% of `light`'s CPU, for 24 MB more and 46 at the peak. |
| Never syncing in the turn, on one core | 22 ms against 24.5 at 85,000, for 3% more CPU. That is within the noise. |
| Bringing an I/O thread only for a crowd that lasts | Not timed. A broker that has stood still should have help at once, and a fault test relies on that. |

Not tried: optimising by a profile, and several threads that decide.

## The distance from the ideal

| One core, 80,000 one-record writes a second, before these steps | Share |
|---|--:|
| Sending, with the receiver's TCP and its waking | 27% |
| Receiving, with its acknowledgements, and epoll | 13% |
| Switching to the data thread, and the rest of its kernel time | 5% |
| The data thread's own code, with copies | 41% |
| The write-ahead log's and the segments' threads | 10% |
| The control thread | 3% |

No function of ours has 1.5%. User space now takes about 10 µs a write, against [the ideal broker's](less-for-each-message.md#the-distance-from-the-ideal) 2.7, and the kernel 16.
Each of the 3,000 connections sends a request only every 37 ms, so few share a read within a p99 of 50 ms. **With the ideal's own code, one core would thus carry about 1.4 times as much as now,** on this machine.

With I/O threads the data threads take 6.8 µs a write, so they would be full at 440,000 a second. The shared disk and the load generator [end at 380,000](io-threads.md#the-limits).
Several deciders could therefore show nothing on one machine.

# What had made a calm broker dearer, and what held a busy one back

## The problem

On `steady` a message took 9 to 27% more CPU than at cfeff3c, and a broker's peak was 130 to 143 MB in place of about 110. Compressed batches took a tenth more CPU. Nobody had profiled any of it.
And a broker with cores to spare missed a p99 of 50 ms while its data thread was a quarter idle.

## How these steps were measured

**Every figure here is one trial of 4 to 6 s on a shared machine with a load of 60 to 250,** at a high priority. Unless the disk is named, data was in memory and a sync was two sleeps of 80 µs.
[The rates on a quiet machine](figures-before-0.5.0/capacity.md) are in the manual.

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

The first showed only where a broker sees several cores, and only after a stall. Every earlier trial had pinned a light broker to one core. In one trial the old rule never brought a thread, and both took the same.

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

## What the quiet machine then showed

[The manual](figures-before-0.5.0/capacity.md#the-highest-rate) has every trial. There was time for each rate once, and most clusters had to share the disk with others. **Every goal against cfeff3c is missed.**

- **A lone producer waits 1.2 times as long as at cfeff3c,** in three pairs of three. The manual had 0.72, from one disturbed trial, and in memory it is 0.25 ms against 0.29.
  By our reading the cause is the sync in the turn: a leader that has read its followers' confirmations syncs the high watermark *before* it writes its links, so the followers sync it afterwards and not meanwhile.
  That makes three syncs in a row in place of two, and the difference is about one sync. Writing the links first while no work gathers should cure it. We found it too late to try that.
- Two cores held 143,000 there, and 175,000 in memory with pinned threads. We did not find out how much of that is the shared disk.
- `crowd` at 42,900 and 48,000 had medians of about 20 ms and p99s of 142 to 570. Some connections wait far longer than the rest just past the limit. That was not traced.
- `compressed` and `large` had twice cfeff3c's p99. All four new clusters that shared the disk just then had 50 to 58 ms, so one stall of it may be the cause. They were not repeated.
- Eight cores had 26 ms for 6 s and 89 ms for 30 s, at the same rate. The host took some time in the longer one, and no lower rate was tried.
- The whole of `cargo xtask capacity` takes three hours, and **was not run.** Its script compared three rows with 0.2.0, once, for 4 s, in memory on the shared machine. At 140,000 on two cores the median and the p99 were 0.37 and 0.38 times,
  for 7% more CPU, and `lone` was level. It marked `large` as worse, for carrying 43 records a second against 55. None waited over 37 ms, so we take it that the load offered no more.

## What the manual said before

### The highest rate

A rate in records a second, and then the p99 in ms of each run at that rate. Release 0.1 is the last build before 0.2.0 (cfeff3c), and the two took turns.
The search has not been repeated since db42704e.

| Load | Cores a broker | Runs of | 0.1 | db42704e |
|---|--:|--:|---|---|
| `one-record` | 1 | 30 s | 16,000: 19, 15, 14 | 59,000: 68, 53, 40 |
| | | 3 s | 35,000: 54 | 80,000: 54 |
| | 2 | 30 s | 63,000: 59 | 110,000: 88, 44, 43 |
| | | 3 s | 63,000: 36 | 150,000: 62 |
| | 8 | 30 s | | 140,000: 35, 18, 23 |
| | | 3 s | | 280,000: 34 |
| `crowd` | 1 | 3 s | 30,000: 44 | 35,000: 46 |

- **These are not exact limits.** The host took cores away during the search that chose the rates, and during the first runs of 30 s. Of the runs of 3 s, only that on eight cores was undisturbed.
  So 0.1 holds more than 16,000 on one core, and eight cores hold more than 140,000. Plan on the rates of the runs of 30 s, and on less with one core.
- **One-record batches do not grow in proportion to the cores.** One thread appends every record. At 280,000 it took three quarters of a core, and its broker 2.9 cores in all.
- **The shared disk is the next limit.** At 280,000 it takes 830 MB a second, and 780 with a million records in full batches. The most that we have seen it take is 1,186.

The present code has had one trial at each of these rates, all above the limit, on another machine whose host was busy:

| Load | Cores a broker | Rate | Seconds | Median, p99, longest, ms |
|---|--:|--:|--:|--:|
| `one-record` | 1 | 75,000 | 15 | 50, 111, 271 |
| | 1 | 95,000 | 15 | 63, 157, 329 |
| | 2 | 150,000 | 12 | 33, 89, 177 |
| | 2 | 300,000 | 4 | 140, 353, 940 |
| | 8 | 260,000 | 12 | 33, 133, 278 |
| `crowd` | 1 | 42,000 | 8 | 31, 235, 539 |

Each carried at least 99% of its rate.

Kafka 4.4.0, which syncs nothing, held 50 ms at 11,900, 23,800 and 67,300 one-record writes a second on one, two and four cores, and at 50,000, 141,400 and 336,300 with `full`. Those were trials of 3 s with even keys,
on another such machine. The last three understate it, since batches do not fill at such rates, and one pause fails so short a trial.

### Other loads

Each cell has 0.1 first, and then a build close to the present code. Each is one trial of 3 or 4 s with one core a broker, **on a busy machine, with data in memory and a stand-in for the sync**
([the method](sync-in-the-turn.md#each-steps-gain)). Such trials differ by a tenth.

| Load | Records a second | Median, ms | p99, ms | CPU a record, µs |
|---|--:|--:|--:|--:|
| `light` | 15,000 | 17.3, 14.1 | 28, 26 | 102, 85 |
| `tls` | 20,000 | 14.4, 9.6 | 25, 21 | 71, 68 |
| `compressed` | 300,000 | 16.3, 13.5 | 31, 26 | 5.0, **5.4** |
| `full` | 700,000 | 17.1, 16.7 | 75, 51 | 2.7, **3.1** |

On a real disk, whose machine's host disturbed every trial, `light` and `large` waited less than with 0.1. But `compressed` had a median of 29 ms against 22 and a p99 of 58 against 36,
`light` took 8% more CPU, and `large` 10% more. Neither build carried `tls` there.

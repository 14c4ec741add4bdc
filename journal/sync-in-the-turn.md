# Syncing in the middle of a turn

## The problem

With [a beat of 1 ms](cheaper-second-round.md), `steady` took a fifth more CPU than release 0.2.0, and light loads an eighth to a quarter more than cfeff3c. A beat of 1.5 ms gives that back, and adds 3 ms to every write.
A write waits for about five beats, because a follower hands it to the disk in one turn and confirms it in the next.

| A profile of `light`, with data in memory | Share of the brokers' CPU |
|---|--:|
| Our own code on the data thread, spread thinly and mostly waiting for memory | 37% |
| Sending | 29% |
| Of that, by our reading, waking the client, which loopback charges to the sender | 18% |
| The write-ahead log's thread | 8% |
| The control thread | 6% |
| Switching to the data thread | 5% |
| Receiving, and epoll | 5% |

## What we built

- **A turn starts its sync after reading the links, and before serving clients.** So the same turn can confirm what the links have brought. No poll starts one.
- **A data thread with time to spare makes the sync itself.** It would be asleep anyway. That needs turns of under 0.9 ms, syncs of under 1.5 ms on average, a frame of at most 512 KB, and no old data on the move. We chose those limits by reasoning, and did not tune them.
- **A standby thread covers for a disk that hangs,** which is why this [was rejected before](less-for-each-message.md#what-lost). The data thread puts its whole state down and sets a timer of 5 ms. If that runs out, the standby takes the turns until the sync has ended.
  While syncs keep coming it never wakes.
- The beat is 1.5 ms again.

[A turn in two halves](cheaper-second-round.md#what-lost) had the first of these alone, and paid for one more waking. This has one fewer than before.

At first the two threads swapped roles for good, and their names with them (`5a05c9e5`). Then nobody could find the data thread by its name or add up its CPU time, so the standby now gives the state back.

## Each step's gain

**None of these figures is from a quiet machine.** On a busy one, whose speed drifted by a third between trials, we ran up to five clusters at the same time on cores of their own, at a high priority. Data was in memory, and a sync was two sleeps of 80 µs.
Each figure is one trial of 3 or 4 s at `5a05c9e5`, and the same build differs by a tenth in CPU. There were two sittings.

| `light` | Median, p99, ms | CPU a write, µs | Context switches a second |
|---|--:|--:|--:|
| cfeff3c | 17.3, 28 | 102 | 2,400 |
| Before, with a beat of 1 ms | 14.0, 24 | 103 | 3,600 |
| [Fetching ahead](#fetching-ahead-at-every-step) | 14.2, 22; 14.2, 22 | 101; 101 | 3,600 |
| That, and a beat of 1.5 ms | 17.6, 27 | 96 | 2,500 |
| 1 ms, and the sync starts within the turn | 13.9, 22 | 97 | 3,900 |
| 1 ms, and the data thread makes it | 12.1, 26; 12.1, 26 | 107; 94 | 2,400 |
| **The same with 1.5 ms** | **14.1, 26** | **85** | 1,800 |
| The same with 2 ms | 16.0, 22 | 81 | 1,400 |

| Median, p99; CPU; memory in MB | cfeff3c | Before | After |
|---|--:|--:|--:|
| `tls` | 14.4, 25; 71; 56 | 9.0, 18; 75; 49 | 9.6, 21; 68; 49 |
| `compressed` | 16.3, 31; 5.0; 111 | 15.0, 26; 5.5; 111 | 13.5, 26; 5.4; **154** |
| `full`, at 700,000 | 17.1, 75; 2.7; 140 | 15.2, 50; 2.9; 127 | 16.7, 51; 3.1; **177** |

We take the memory for the second thread's heap, since that build still swapped roles. The trials below, of the build that gives the state back, took 116 MB for `compressed`, as cfeff3c did.

A machine that ran nothing else then compared the final design, on disk (`073d8647` has the switches). But its host kept the cores waiting for 148 to 994 s in each run of a minute or two, so **only the direction means anything.**

| Median, p99; CPU | cfeff3c | Now | Now, but always handing over |
|---|--:|--:|--:|
| `lone` | 2.72, 13; 2,440 | 1.97, 12; 2,150 | 3.59, 14; 2,970 |
| `light` | 40, 90; 95 | 29, 50; 103 | 35, 77; 120 |
| `compressed` | 22, 36; 6.3 | 29, 58; 6.5 | 30, 78; 6.7 |
| `large` | 19, 96; 11,000 | 18, 55; 12,100 | |

Neither build carried `tls` there. `steady` had medians of 149 to 626 ms, in place of about 16, and says nothing.

## Fetching ahead at every step

The profile's hottest lines wait for memory: a log's state, its tail, its producers and its leader. Followers already fetched the producers of 32 batches together. Now small writes wait in the data plane for up to 31 others of the same turn,
and all four messages of a write, and its leader's own sync, fetch what they need together. A topic's name lies within its request, and a request has room for one batch in place of two.

**We expected a quarter off our own code, and could show no gain.** In µs a write, in two sittings side by side on the busy machine:

| Our own code | `light` | `one-record`, at 70,000 |
|---|--:|--:|
| Before | 60; 57 | 21.0; 19.9 |
| Fetching ahead | 60; 65 | 20.6; 19.4 |
| Huge pages alone | 62; 58 | |
| Both | 49; 54 | 20.1; 16.4 |

So we suspect the walks of page tables, which a virtual machine makes dear and a prefetch does not avoid. The machine has no counters to confirm it. Huge pages doubled a light broker's memory, and stay off. On the other machine they took 95,000 writes a second on one core from
63, 157 ms to 55, 130, for 13 MB. The fetching stays, since it costs nothing that we could see, and gains with them. It was not measured with thousands of logs.

## Two cores

The one I/O thread had every client, and was full long before the data thread. That now keeps a quarter of them. At 150,000 writes a second, one trial of 12 s each gave 33, 89 ms against 40, 101.

## The distance from the ideal

| µs a write, at 100,000 a second on one core, before these steps | Shoal | [Ideal](less-for-each-message.md#the-distance-from-the-ideal) |
|---|--:|--:|
| The kernel, for sockets, which take what is left | 14.3 | |
| Of that, waking clients | 5.6 | |
| The data thread's own code | 10.3 | 2.7 |
| The write-ahead log and the segments | 3.2 | 0.5 |
| The control thread | 1.1 | |

With I/O threads, at 240,000 on four cores, the data thread takes 7.4 µs and they take 14.9. Of the data thread's own code, prefetching is 8%, produce requests 8%, the allocator 8%, producers 8% and connections 6%.
So one thread that decides ends near 400,000 writes a second for three brokers, where this machine's disk ends too. **The goals of 4, 6 and 15 times are missed as far as they were.** Several deciders were not built, since they would help on neither one nor two cores.

| Also considered | |
|---|---|
| Beats in step across racks, so that a round always takes one | It would halve the packets and syncs, but only while a sync takes under a third of a beat. |
| AES-GCM for the links' seals | BLAKE3 is 2 to 4% of a profile. |
| Checkpoints as the cause of a long run's p99 | A profile of 23 s showed one burst of 11 ms. |

# Resting between syncs

## The problem

A record took 112 to 131 µs in `rack-loss-stock`, where 0.4.0 takes 91 to 95. [Gathering on demand](gathering-on-demand.md) lets work gather once the data thread runs for 75% of the time.
A thread that [waits for its own syncs](sync-in-the-turn.md) never does: it goes from one sync straight to the next, sleeps in each, and looks 55 to 65% busy whatever its load. Every such round costs a sync, which is 100 µs of
CPU on this virtual disk, and a packet for each partner. Where syncs took over 0.3 ms it often handed them over as well, and then took a turn for each packet.

## How it was measured

On six cores of a machine that seven others shared, on its one disk, with 0.5.0's `shoal bench`: 120 producers with a linger of 5 ms, 133 partitions led by each broker, and a reader for each topic. **The nine brokers of the yardstick did not fit.**
The same build took 65 to 97 µs from one minute to the next, so counts say more than times. Builds but the releases had no link-time optimization. A loop of the idle class on each core kept compilers off it.
Before that, waits for a core made every build gather, and all looked alike.

## What a beat buys

Six brokers, 4,000 records a second each, four turns of 2 s.

| | CPU a record, µs | Median, ms | Context switches a record | Packets |
|---|--:|--:|--:|--:|
| Before | 140, 148, 149, 149 | 12.0, 10.0, 10.0, 10.5 | 0.71 to 0.94 | 3.7 to 4.3 |
| **With the rest** | 109, 119, 125, 127 | 12.4, 11.1, 10.2, 11.8 | 0.59 to 0.87 | 3.3 to 3.8 |
| A fixed beat of 1.5 ms, as in 0.4.0 | 95, 107, 110, 128 | 11.7, 13.8, 12.0, 12.6 | 0.56 to 0.61 | 3.2 |
| Of 2 ms | 89, 95, 97, 103 | 13.4, 13.5, 15.2, 13.7 | 0.50 | 3.0 |

So **CPU is bought with waiting,** and this step only chooses another point of one curve. A write meets the beat about four times.

## What we built

After a round of more than 0.25 ms of work, the thread rests for twice the excess, up to `gather.max.us`, and only with many producers (`server/src/data/rhythm.rs`). Syncs are handed over only if they take 0.75 ms, in place of 0.3.

| Option | Result |
|---|---|
| Rest as long as it has worked (`6bcbd0ee8`) | Without linger, 5,000 records a second on each of three brokers had a median of 4.2 and 4.8 ms against 2.0 and 2.3. That gives up what gathering on demand had won. |
| Only above a threshold of work | A beat makes rounds larger, so the same load had two stable states. |
| **Twice the excess** | That light load has 2.9 and 3.9 ms against 2.2 and 2.8, on a slow moment of the machine. There is one stable state. |
| Counting the syncs as busy time in the shortage | Not built. A thread on a slow volume would never reach the hand-over, which takes a third off its wait. |

## The goal of 80 µs is missed

The same six brokers later took three turns of 3 s, on a fuller machine. The last build also has the other changes that had landed by then (`967bd31c5`).

| | CPU a record, µs | Median, ms | p99 |
|---|--:|--:|--:|
| 0.4.0, with link-time optimization | 87, 87, 79 | 13.1, 13.2, 14.1 | 18, 30, 23 |
| Before | 115, 121, 112 | 11.6, 11.4, 15.3 | 22, 20, 42 |
| After | 94, 103, 99 | 11.9, 12.7, 13.1 | 22, 28, 25 |

Scaled to the yardstick's 119 µs, the two tables give 87 to 101 there, with a median of 12 or 13 ms. A beat of 2 ms would give 78, with a median of just over 14. **Those are estimates.** The p99 could not be judged on this machine.

On three brokers, beats of 1, 1.5 and 2 ms took 113, 85 and 72 µs. That is 30 µs for each record and 0.4 ms for each round, of which the sync is a quarter. Most of the rest is our own code, which takes five times as long
for a record as on a full broker. We take it that each round finds the caches and the branch predictor cold, but the machine has no counters.

| With a beat of 1.5 ms | Share of the CPU |
|---|--:|
| The sync, with its kernel time | 15% |
| Writing to clients; reading and parsing | 12%; 9% |
| Writing and reading links; acting on their messages | 7%; 12% |
| Appending as leader | 5% |
| Fetches; notices and replies | 5%; 3% |
| The replicas' polls, reviews and settling | 8% |
| Sleeping and epoll | 4% |
| The control thread; the segments' | 7%; 3% |

A record makes 2.4 calls on sockets on the data thread, and 0.8 others. **A light load still takes twice 0.4.0's CPU,** 301 µs against 140 at 1,700 records a second, for a median of 2.0 ms against 6.6. Resting there too saved 14 and 26%, and added 0.3 and 1.7 ms.

## What gained nothing

Pairs that are said to be *side by side* ran at the same moment on the same cores, and repeat within 2%.

| Guess | Found |
|---|---|
| A second decider at home costs a quarter. | 2.5 and 2.6%, side by side. The quarter was [threads that never left](dismissing-helpers.md). |
| Walks of page tables | Huge pages for the heap saved 4 and 7%, side by side. With the code in huge pages too, that was 1 and 0%, for 28 MB. |
| The data thread wanders between cores. | It moves 55 times a second. Pinning it showed no gain. |
| A client's pause brings a crowd, and that an I/O thread. | Pauses of 25 ms brought none, with or without that rule. |

## The fixes since 0.5.0 cost no CPU

Their admission by [followers' confirmations](admission-by-delivery.md), nicer data threads and gateway had not been timed. The last four rows have data in memory, and the first two of those a modelled volume of 55 MB a second.

| | 0.5.0 | With the fixes |
|---|--:|--:|
| The load above on three brokers, side by side: CPU a record, µs | 71, 67, 62 | 68, 68, 59 |
| A lone producer, side by side: median, ms | 2.7, 2.9 | 2.7, 3.0 |
| 91% of the volume, in turn: median, ms | 90, 100, 101, 94 | 97, 78, 86, 134 |
| A flood on it, in turn: MB a second | 45.5, 46.5 | 44.5, 45.3 |
| Syncs turn 25 ms slower under 75 MB a second, in turn | 72.6, 72.8 | 73.0, 73.1 |
| They turn 300 ms slower under a flood, side by side for 25 s | 7.4 | 7.2 |

Side by side at 88 and 98% of the volume, the newer build's medians were 11 to 44% longer. It was then three steps nicer than the other and the load, on the same full cores. That probably also explains the small writes that had been slower on a crowded machine.
Their own trials here had medians of 19 to 210 ms in either build, and tell nothing.

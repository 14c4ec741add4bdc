# Gathering only while something is short

## The problem

A broker with many producers [slept for 1.5 ms between turns](gathering.md), however idle its cores were. A write meets that *beat* about five times. An independent check of 0.4.0 found a light load's median at 7 ms,
and at 2 without the beat, for half as much CPU again.

## What we built

One state machine (`api/src/data/shortage.rs`) sets the longest beat ten times a second. It starts at zero.

| Measured | The limit |
|---|---|
| The data thread runs or is runnable for 75% of the time, waits for a core for a quarter of the time that it runs, or has I/O threads | Grows by 1.6, from 0.2 ms up to `gather.max.us` |
| Most writes take 5 ms longer than the quickest ever seen, and ten beats longer | Grows by 1.25, up to `gather.congested.max.us`, [as before](gathering-under-congestion.md) |
| Neither | Falls by 1.25, and from 0.2 ms to zero |
| It is zero, and the thread runs for under 40% of the time | Syncs of over 0.3 ms are handed to the WAL's thread, until something is short |

The thread's times come from `/proc/thread-self/schedstat`. Where that is missing, a broker gathers as it used to. Under a heavy load it also does just what it did, so capacity cannot depend on the new thresholds.
A turn that does not gather now writes its links before a sync that it will wait for. Trickles to consumers stay 6 ms apart beside many producers, whatever is short.

The simulator drives it with drawn times. It has no sync within a turn, so only real processes exercise the hand-over and the order.

## Each step by itself

Every build here was made without link-time optimization, so it takes more CPU than a release. Commit c04f51a6 has the switches. Three brokers of two cores, 360 connections without linger, and rates of the cluster. Each cell is one trial of 3 s **on a busy machine**, at a quiet moment or a high priority.
The volume is modelled: data is in memory, and each write call sleeps for 0.45 ms, which makes a sync about 1 ms.

| Median, ms; CPU a write, µs | As it was | No beat, links first | And every sync handed over |
|---|--:|--:|--:|
| The machine's own quick disk, 5,000 a second | 7.2; 186 | 1.3; 322 | 0.8; 422 |
| 15,000 | 7.5; 82 | 1.6; 123 | 0.8; 192 |
| 50,000 | 5.2; 44 | 4.5; 46 | 2.1; 77 |
| The volume, 5,000 | 7.6; 149 | 7.5; 152 | 4.8; 307 |
| 15,000 | 8.4; 67 | 8.3; 68 | 4.7; 132 |
| A lone producer on the quick disk | 0.65; 793 | 0.53; 658 | 0.54; 957 |

So on a volume, dropping the beat gains nothing by itself: the sync in the turn is a beat too. On a quick disk the hand-over gains under a millisecond at light loads. A lone producer gains only from the order, and gets no hand-over.

## Old and new in turn

e40ec126 against the final design, three times each **on a busy machine** at a high priority. A capacity is of each leader, in thousands of requests a second.

| | Old | New |
|---|--:|--:|
| The volume, 5,000 a second: median, ms | 7.5, 7.6, 7.5 | 4.4, 4.5, 4.3 |
| CPU a write, µs | 144, 150, 130 | 283, 307, 260 |
| 15,000: median | 7.8, 7.9, 7.8 | 4.5, 5.0, 4.5 |
| CPU | 61, 64, 61 | 126, 131, 119 |
| 40,000: median | 13.3, 11.3, 11.2 | 11.2, 12.5, 10.6 |
| CPU | 35, 35, 35 | 35, 37, 34 |
| A modelled volume of 1,000 operations a second, 5,000: median | 12.7, 12.9, 12.9 | 8.1, 8.1, 7.9 |
| Its capacity | 28.0, 28.0, 28.5 | 28.0, 27.2, 30.2 |
| Capacity on one core | 39.5, 34.1, 42.6 | 38.7, 34.5, 44.6 |
| On two | 38.9, 40.1, 40.4 | 39.8, 38.1, 44.9 |
| Nine brokers on three cores | 15.0, 14.4, 16.9 | 11.1, 12.4, 17.0 |
| Four more turns of that row | 17.6, 18.7, 15.4, 13.3 | 18.3, 15.4, 16.1, 15.8 |
| The real disk while other work filled it, 5,000: median | 18.4, 18.2, 18.2 | 17.7, 17.7, 16.9 |

**A light broker takes up to twice the CPU,** which is 0.2 to 0.3 of a core, and syncs more often. Nine on three cores varied too much to show a tenth either way. On a quiet machine, one trial of an earlier threshold gave 12.2 against 12.4.

## Nine brokers gain little

These are all the runs on a quiet machine of 32 cores, one each. c0be346d called the thread short at 65%, had no hand-over, and took no notice of I/O threads. **The final design was not timed there.**

| | Median, p99, ms | CPU a message, µs | The data thread runs, and waits for a core | A sync, µs |
|---|--:|--:|--:|--:|
| `steady` as it was | 15.2, 34 | 130 | 57%, 4% | 536 |
| No beat | 14.2, 31 | 260 | 68%, 19% | 691 |
| A beat of 0.4 ms and every sync handed over, while the host took CPU away | 18.6, 37 | 200 | 55%, 7% | 1,045 |
| c0be346d | 15.0, 35 | 136 | | |
| `rack-loss-stock` as it was | 14.2, 48 | 108 | 57%, 3% | 460 |
| c0be346d, twice | 12.4, 36; 12.8, 50 | 106; 143 | | |

The goal was a median of 8.5 ms for 1.3 times the CPU, and is **missed.** We had taken these brokers for idle, since their cores are a third busy. But each data thread spent 0.7 ms of a turn working and 0.5 ms in a sync, on a disk that nine share.
So it slept for only about a third of its 1.8 ms. By arithmetic, turns without any sleep would be 1.1 ms apart, which makes the median about 11 ms. The rest needs less work on that thread, fewer rounds, or disks of their own.
The load also keeps its own cores 78 to 92% busy, and its share of the wait was not measured.

## Wrong guesses

- **That no beat would cost 1.3 times the CPU there.** It cost twice. The brokers took 1.3 cores each, of which the data thread had half. We infer that they had hired I/O threads, which leave only once all the work fits one thread, and without gathering it never did.
  So I/O threads now count as a shortage.
- **That the limit could simply follow the queueing down to zero.** Every write waits for syncs that are under way, which would have kept a beat of 0.5 ms. Hence the 5 ms.
- **That any sync may be put off for a turn.** A WAL that retries after an error does not ask for a turn, and would never have been given one. We found that by reading.

## Not covered

A CPU quota of a container was not tried: throttling should show as waiting for a core. Time that a virtual machine's host takes does not show, except as queueing. Writers now have a shorter usual wait, so [catching up](catching-up.md) may yield to them sooner. That was not measured.

# Following the store's bottleneck

**The problem.** With 12,000 logs at 300 MB a second, a broker's rate [halved after 100 s](sharing-a-slow-disk.md#on-a-quiet-machine), when unbundling had fallen behind.
A slow volume's wait and a crashed broker's folder had not been traced, and the WAL was only suspected of [bounding a flood](flood.md#the-links-were-not-the-limit).

**The instrument.** Commit `03b34ffc` has a switch for each option, a timer round each step of the background lane, and the load (`lab/trials`).
One broker of eight cores and four deciders has 12,000 logs of one copy. 3,000 connections offer it 310 MB a second in batches of 1.6 KB, each with one request in flight.

## Unbundling waited for one file after another

A checkpoint ends a bundle every 0.85 s, and 128 may be in use. A round through all files must so end within 64 of them, or 55 s. That is 220 segments a second, and as many indexes once each segment has 64 KB.

Each row is one run of two minutes, on a machine of 32 cores that ran nothing else. Its host kept the cores waiting for 10 to 148 s of a run.

| | The lane's ms for a file | Most files a second | The lane was busy, at most | Stored, MB/s |
|---|--:|--:|--:|--:|
| As it was: write, wait, and then sync each | 2.6 to 6.1 | 57 | 60% | 165 |
| Begin the write-back of all, and sync one by one | 1.5 to 2.2 | 180 | 61% | 206 |
| That, and **eight syncs at once** | 1.0 to 1.2 | 139 | 50% | 166 |
| 32 at once, steps of 32 files, a checkpoint's syncs together, slices of 1 MB | 1.0 to 1.4 | 276 | 53% | 208 |
| That, with a checkpoint after 512 MB in place of 256 | 0.6 to 0.7 | 257 | 38% | 245 |

**Only the first column compares the options.** No run stored what it was offered, also before any unbundling began, and the rates mostly follow the host's waits.
The lane's other work took 15 to 30% of it: 15 for bundles, 10 for the checkpoint, of which half encodes the table, and 2 for the checkpoint's syncs.
So at 4 ms a file the old way could not pass 175 files a second.

**What went in.** From half of the bundles' limit a step takes 64 files, writes them in slices of 1 MB without taking turns, and syncs eight at a time. An index is no longer synced, as it is not when it is written directly.
Below that half a step is as small and as polite as it was. A broker with few busy logs has no bundles, so it runs none of this.

Commit `da31ebe5` has both ways behind a switch. On a busy machine we gave them as many bundles a second with less data: 10 MB a second, all of it bundled, and a checkpoint after 9 MB.
They took three turns of 140 s. That disk synced quickly, so neither reached the limit of 128.

| | Most bundles in use | The lane's time in unbundling, in its busiest 20 s | p99, ms |
|---|--:|--:|--:|
| Before | 98, 96, 96 | 45, 40, 32% | 50, 62, 21 |
| After | 72, 72, 71 | 24, 20, 24% | 33, **1,458**, 44 |

That long wait lay in the run's first quarter, before any haste, while we ran other loads beside it. In its other quarters the p99 was 19 to 32 ms.

| Not kept | Why |
|---|---|
| 32 syncs at once | No quicker than eight. |
| A checkpoint's syncs together | They were 2 to 3% of the lane, and became 1. |
| A longer WAL | It wrote 1.15 times the bytes in place of 1.20, and the lane had a third less to do. But a start may then read a gigabyte, which takes 8 s on a volume of 125 MB a second. It should follow the disk's rate, and so should the limits that hold writers back. That is the next thing to try. |

## A crash wrote medium batches again

A replay gave spots only to batches of 2 KB and more. So each start copied every medium batch since the last checkpoint into a segment, and left the original in its shared file.
Now a frame that its large batches alone would not have made shared keeps its medium ones. A replay does not know a log's retention, so a long-lived log may point into those few files too.

A start with 12,000 logs now wrote 15 to 59 MB. After three crashes the folder took 3.9 GB for 2.8 of records. The rest holds the WAL's two files, the reserve, bundles and pointers, and we did not take it apart.
The old build was not run beside it. [The folder of 2.6 GB for 0.9](check-of-several-deciders.md) fits this cause, but was not made again.

## A start after a crash

The broker was killed under the load, and the page cache dropped. The time is until every partition has said where it ends, and none ended earlier than it had before the kill.

| Records kept | Serves after | Goal |
|---|--:|--:|
| 1.4, 2.1, 2.8 GB | 1.2, 1.7, 1.4 s | 5 s |
| 20 GB, while the host kept the cores waiting | **5.3 s** | 5 s |
| 30 GB, with the longer WAL | 3.2 s | 5 s |

## An only copy pays for its commit record

The WAL's frames took only half of its time in all those runs. We first took the other half for idleness, and blamed the load's three threads. But our timer had left out the commit record, which an only copy syncs after each frame.
With both timed, on a busy machine, the record took a quarter to a half of the WAL's time.

The same holds on the modelled volume of 125 MB a second, with 2,000 logs, 79 MB a second and five requests in flight on a connection. These are three turns of 12 s on a busy machine. The second row is unsafe to ship.

| | Median, ms | p99, ms | Frames a second |
|---|--:|--:|--:|
| One copy | 458, 42, 65 | 1,479, 63, 197 | 32, 65, 66 |
| One copy, without commit records | 129, 19, 59 | 628, 34, 234 | 72, 159, 79 |
| Three copies, which need none, on two cores each | 69, 58, 86 | 1,144, 245, 458 | 45, 74, 48 |

Only the second turn of the first two rows was calm, and its first row agrees with [a quiet machine](sharing-a-slow-disk.md#on-a-quiet-machine). There the record more than doubled the wait.
On a volume that is two thirds full of bytes, each millisecond of a sync adds three to a frame, and a write waits for about three frames. **The goal of 50 ms stays missed.**

## A flood without the WAL's writes

Three brokers of six cores, in memory, with batches of 15 KB, for 4 s, once each. This is not the duel's load.

| | Each broker stores, MB/s | p99 | Cores of the WAL's threads |
|---|--:|--:|--:|
| As it is | 823 | 46 ms | 0.71 |
| Shared frames are not written at all | 987 | 18 ms | 0.37 |

So free writes gave this load a fifth more. It keeps only 3.7 MB in flight, and the WAL was writing for 40% of the time, so it does not show what bounds the duel's flood at 1,200.
Nothing was changed for that, and **twice Kafka stays missed.**


## An empty broker beside writers

The row `rebuild-full` ran only at its small size, on a busy machine, three times in one cluster. 100 MB came at 60, 143 and 187 MB a second, where the disk synced 875.
Writers' p99 was 29 to 33 ms, and 28 before. So the wait is within its goal, and the rate is far from 70% of the disk. A copy of a second says little, and [the pace](syncs-first.md) holds it back on purpose.

## What stands in the way

**The hardware.** In the same sitting `fio` wrote 1,500 to 2,000 MB a second of new blocks for 8 s, and soon after about 510. At 1.2 bytes for each stored, that disk can last at 425, so 510 cannot be met on it.
In memory, 16 cores with 32 syncs at once and the other switches stored 479 MB a second for 11 s, and then 235. The WAL was then inside its writes for 88% of the time. We suppose that it touched memory that the virtual machine had never used.

**300 MB a second for two minutes is not shown.** The released code has not had a long run at that rate, or any on a quiet machine. `lab/trials/sitting` in `da31ebe5` is ready for it.

- A frame had 0.55 to 0.65 MB whether the rate was 100 or 300 MB a second, and with its commit record it kept the WAL busy, by the timing above. The store's debt stayed under a half, and no thread was full.
  So we think that this load, with 4.9 MB in flight, is bound by the time of two syncs and not by bytes. More requests in flight would tell.
- Unbundling now has about four times the room, by its cost for a file. It still touches every file in each round, so it grows with the logs times the rate.
- The run of `many-logs` with a p99 of 434 ms is still not traced.

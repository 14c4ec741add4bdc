# Old data stands back for a sync, at a fixed depth

**The problem.** [A depth that followed the syncs](sparing-writers.md) had shipped without being timed on a quiet machine. Timed there, it did not work: it settled between 300 and 880 KB, and a replay doubled writers' p99.
It steered by the median sync, which was 0.45 to 0.64 ms, while the syncs' p99 was 1.1 to 3.0 ms.

## The options

`4055eee3` switches between variants while its brokers run, so they took turns in one cluster. Three brokers shared one disk of a quiet 32-core machine. The waits are those of librdkafka's writer, and Java's were alike.

| librdkafka replays 1 GB of 100 partitions | MB a second | Writers' p99 in ms; 6.2 just before |
|---|--:|--:|
| The depth follows the syncs | 657, 1,269, 1,445 | 11.1, 15.5, 12.1 |
| That, and the data thread goes on making its own syncs | 957, 1,232, 1,288 | 10.3, 9.3, 7.5 |
| That depth, and no turn begins during a sync | 1,051, 1,207, 1,311 | 7.0, 7.8, 8.9 |
| One turn of 256 KB | 942, 1,175, 1,112 | 8.6, 7.3, 8.2 |
| One turn of 64 KB | 576, 624, 629 | 6.3, 6.0, 6.7 |
| **Four turns of 64 KB, and none begins during a sync** | 921, 955, 971 | 6.3, 6.0, 5.2 |
| One of 128 KB with both rules, and socket threads write from 256 KB on | 648, 689, 645 | 7.6, 6.2, 6.0 |

| A rebuild of 500 MB of one-record batches | MB a second | Writers' p99; 4.3 just before |
|---|--:|--:|
| Paced by the writers | 105, 110 | 7.1, 3.5 |
| That, with both rules | 139, 180 | 5.0, 5.0 |
| A fixed 100 MB a second from each sender | 186, 161 | 6.6, 4.4 |
| That, with both rules | 186, 160 | 8.0, 4.8 |
| No pace | 755, 466 | 15.6, 8.8 |
| No pace, one turn of 128 KB, and both rules | 242, 243 | 8.3, 5.7 |

So the depth no longer adapts, which is less code. Its floors stay. Old data stands back only for three times the mean pause between two syncs, so a broker whose syncs follow each other starves nobody.
We left the data thread's own syncs alone: the chosen row did without them, and on a disk of 1 ms each step of a replay would wait for one.

## What it came to

[The whole table](backlog-table.md) was less kind than this experiment, chiefly because the usual p99 was 3.3 ms there and not 6.2. A replay by Java at 580 MB a second gave 1.4 to 1.6 times that, and one by librdkafka at 980 gave 2.2 to 4.5 times.
With the data in memory, on a busy machine, a replay at 1,300 MB a second also doubled or tripled the p99. So part of what is left may not be the disk's. We did not trace it.

**It has a price.** Sixteen consumers of a disk that takes 1 ms for each read got 160 MB a second beside writers, and 290 before. Their longest wait and the writers' are short in both.

**A rebuild that had no writers took turns too.** A follower's adoptions and its old batches counted as syncs for which writers wait. A trace had shown it, and we had blamed the rig's switch: the bytes came at 1,400 to 2,000 MB a second for 0.2 s, and at 900 from then on.
We found it only when the table gave half the rate of the build before turns. Now only batches that are not yet committed count.

| MB a second for 1 GB, on a busy machine | `alone` | `full-zones` | `rebuild-full` |
|---|--:|--:|--:|
| The depth that followed the syncs | 580, 568, 706 | 392, 630, 783 | |
| The fixed depth | 538, 497, 514 | 994, 777, 624, 656, 496, 591 | 190, 196, 220 |
| And only new batches count | 1,216, 1,328, 1,126, 536, 565, 1,177 | 1,056, 1,256, 1,209, 846, 1,125, 1,159 | 206, 212, 204 |

## A follower that returns slowly

Two runs of `away` on a busy machine had taken 16 and 37 s.

- **Our first guess was TCP.** The machine's default is BBR, which keeps a connection's least round trip for 10 s, and the row sets its delay after the start. But links are opened only for the first topic, and so later. Six runs took 3.5 to 4.4 s, with BBR and with CUBIC alike.
- **That no live write was acknowledged beforehand** needs no fault of a broker. At such a load we saw two Java clients take 17 s to their first write, and the row gave its writer 4.
- **A disk that others keep busy reproduces a slow return.** In `away-busy` one write in four waits 40 ms. The median sync stays quick, so the depth stayed small, and yet each turn took 10 ms on average.

| Away for 8.3 s of 30 MB a second, on a busy machine | Back after, in seconds |
|---|--:|
| Before | 12.1, 8.7, 10.7, 11.1, 10.2 |
| A turn has 80 MB for each second of the mean sync | 7.2, 7.4, 5.4 |
| That, with the fixed depth | 8.6, 7.5, 10.2, 8.9, 7.5 |
| And several turns if syncs are slow without any old data, as it ships | 5.2, 9.2, 10.2 |

One more run of the third row was not back within 45 s, of which the machine withheld 17 from all three brokers.

So the floors gain less than we first thought, the last shows no gain by itself, and **the goal is still missed on such a disk.** The pace alone would allow about 6.5 s. We cannot show that this was the cause of the two first runs.

## Many readers

Sixteen readers with turns of 1 MiB wait for 16 MiB. Loads now shrink to a quarter as more clients wait. In turn, the longest waits were 0.19, 0.12, 0.32 and 0.13 s without that, and 0.10, 0.10, 0.11 and 0.31 s with it, at the same rate.
That is within what runs vary by, and we keep it for the arithmetic: a turn of 64 KB on that disk takes 1.3 ms, so a round of whole megabytes would take 85 ms, and a response may wait for two.

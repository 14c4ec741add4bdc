# Making two rounds cheaper

**The problem.** [Every write takes two rounds](one-round.md#why-it-was-removed). A lone producer then waited as long as at cfeff3c, and so did a light load, whose beat had been tuned for one round.

Unless a table says otherwise, each figure is one trial of 3 or 4 s on a quiet 32-core machine, with three brokers of one core each. Such trials differ by up to a tenth in CPU, and two machines by a fifth.

## What a write waits for

A busy broker sleeps for a *beat* between turns. A round takes two beats, whatever the brokers' phases: the follower hands the write to its disk in one turn, and says in the next that it is synced. With half a beat to be read, that makes 4.5.
We measured 5.4, on top of 7.6 ms for the producer's linger and all else. Each turn costs about 0.1 ms of CPU, for its packets and its sync. So the wait and the CPU lie on one curve, and **0.7 times of both is not on it.**

| 15,000 writes a second | Median, p99, ms | CPU a write, µs |
|---|--:|--:|
| cfeff3c | 15.6, 19.2 | 75 |
| A beat of 1.5 ms | 15.0, 19.0 | 62 |
| **1 ms** | 11.9, 17.4 | 72 |
| 0.7 ms | 10.9, 16.3 | 85 |
| The same, and never longer under congestion | 11.0, 16.5 | 84 |
| 0.5 ms | 9.8, 19.3 | 120 |

We took the shortest that costs no more than cfeff3c. Trickles stay 6 ms apart, which is now six turns. At 0.7 ms one run of `steady` had a median of 13.8 ms against 16.1, but a p99 of 36 against 25, and a fifth more CPU. The host disturbed that run.
The congested beat, which we had suspected of keeping itself up, makes no difference at this load.

## What lost

**A turn in two halves** (`eb5b1a7a`). The first half starts the sync, and the second follows its end, so that a sync should cost its own time and not a whole beat, for no more packets.

| The same load, on another machine | Median, p99, ms | CPU, µs |
|---|--:|--:|
| A beat of 1.5 ms | 15.7, 19.4 | 77 |
| Halves; clients are read in the second, and links written in the second | 13.0, 26.5 | 92 |
| The same, with a sync in each half | 13.4, 25.9 | 99 |
| Clients in the first, links in the second | 14.5, 27.1 | 90 |
| Clients in the first, links in both | 13.0, 22.9 | 91 |
| No halves, and a beat of 1 ms | 12.9, 19.5 | 83 |

We had reckoned on 2.5 beats and two syncs, nearly for nothing. But half a turn costs as much as a whole one, presumably for the waking. And a round shrinks to one beat only if both followers' phases leave room for their syncs.

**The second round by the link's count** (`04f76f5f`). A risen high watermark became one more of a link's [points](progress-by-link.md), so that no follower answers for each partition. A frame's points were read backwards, so that a busy log
is committed once for each frame. It passed every script and 2,000 seeds, and was a little shorter. But a write took 62.0 µs against 61.5, and at 60,000 a second 37 against 35. We had counted messages, and the cost is presumably in
finding the partition, which it did as often. It was taken out.

It did show three faults, by dealing other dice:

| Fault | Now |
|---|---|
| [A narrow link was found only by luck](bugs/narrow-link-is-found-late.md) | Fixed. |
| [A damaged leader yielded three times for 5 s](bugs/damaged-leader-yields-in-vain.md), which is over the 15 s | It yields for 4 s. |
| An idle leader that had heard nobody at its first review never dropped a dead member | A follower's first confirmation asks for a review. Fresh seeds had found that too. |

**Writing the hint file only once a second** gave a lone producer 0.91 and 1.02 ms, against 0.91 and 1.19 with it, and 0.91 and 1.07 before the points. That shows nothing, and the hint guards a quiet log's last write, so it stays.

**Sharing smaller frames** (`10fa370d`). Compressed batches at 300,000 records a second are more often written twice than at cfeff3c, whose paired turns made larger frames.

| | Median, p99, ms | CPU a record, µs | Disk, MB a second |
|---|--:|--:|--:|
| cfeff3c | 15.3, 24.1 | 4.9 | 201 |
| Beats of 2, 1.5 and 1 ms | 14.1, 21.4; 13.5, 21.1; 14.2, 25.1 | 5.6; 5.2; 5.4 | 293; 305; 291 |
| 1 ms, and frames are shared from 24 KB in place of 64 | 13.8, 20.7 | 5.4 | 184 |
| 1 ms, and from five eighths of large batches in place of seven | 13.1, 20.0 | 4.8 | 313 |
| Both | 13.4, 20.7 | 5.3 | 163 |

A shared file grows, so its sync costs what the second copy saves. A lone producer of such batches would wait for that dearer sync, so nothing was changed. These writes wait less than at cfeff3c, for about a tenth more CPU.

## A lone producer

It waits 0.91 and 1.07 ms, where cfeff3c took 0.94 and 1.10, for 3 to 4% more CPU. The goal was 0.55 times. An independent check's ideal broker, with two rounds, reached 0.68. With zones 2 ms apart the two round trips alone are 0.68 of cfeff3c's wait.

Neither of these was built:

- **Syncing on the data thread** would give about 0.78. [A thread that can wait for a hung disk](less-for-each-message.md#what-lost) cannot refuse writes.
- **Followers that tell each other of their syncs** would save half a round trip, so about 0.83 between zones and nothing on loopback. A follower would have to know every replica that its leader waits for, including one that is just joining, and each write would take two more packets. [It has been built since](early-commits.md).

## With nine brokers

**The beat of 1 ms was not timed on the yardstick as it was built,** nor on `rack-loss-stock`, `machine-loss`, `rolling` or `herd`. These are all the runs that there were: `steady` for 12 s after a warm-up of 15 s, once each.
"Stolen" is how long the cores waited for the host, in that run and its neighbour together.

| | Median, p99, ms | CPU a message, µs | Memory, MB | Stolen, s |
|---|--:|--:|--:|--:|
| cfeff3c | 16.1, 25.5 | 112 | 112 | 4 |
| A beat of 1.5 ms | 16.9, 29.7 | 113 | 115 | 4 |
| 1 ms, with trickles every four turns | 15.9, 31.5 | 130 | 121 | 31 |
| 1.5 ms, in three kinds of halves | 14.8, 29.5; 17.6, 27.0; 15.1, 27.5 | 124; 119; 121 | 117; 107; 116 | 31; 5; 5 |
| 1 ms, in halves | 12.4, 26.1 | 137 | 113 | 1 |
| cfeff3c, on another machine | 16.1, 24.6 | 114 | 106 | 50 |
| 0.7 ms, there | 13.8, 35.7 | 136 | 106 | 50 |

So a shorter beat lowers the median there too, but shows no gain in the p99, and 1 ms probably costs about a tenth more CPU than cfeff3c. The load keeps its own cores 88% busy throughout.
One `rack-loss-stock` at 0.7 ms had a p99 of 161 ms, with 278 s stolen, and says nothing. Its goal of 0.4 times is about 14 ms, which is below the calm median.

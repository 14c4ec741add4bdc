# The tail of a rack's loss, by episodes

## The problem

Since 0.4.0 the median of `rack-loss-stock` had fallen, and its p99 had risen from 37–52 to 50–61 ms, with a longest wait of 619 to 670. The goals are 25 and 500. Each second's p99 did not say why.

`yardstick run --slow-ms 25` now counts the writes over 25 ms in each tenth of a second, beside the load's own pauses, the disk, the cores and the logs. Its unit is *slow milliseconds*: the time in which so many writes are due.
A minute's p99 is under 25 ms if they add up to less than 600. Unlike percentiles, they can be added, so each cause has its price.

## Where they are

Each line is one run on a quiet machine of 32 cores, after a warm-up of 14 s. The rack is dark from second 10 to 55. All but 0.4.0 also logged late turns and jobs (7f5637ca and a0c71998), and had one decider. No write failed.

| | Median, p99, longest | Readers' p99 | CPU a write, µs | Slow ms: the loss | The return | All else | Whole after, s |
|---|--:|--:|--:|--:|--:|--:|--:|
| 0.4.0 | 12.9, 30.4, 532 | 31 | 88 | 281 | 354 | 295 | 3.4 |
| Before this work, first on its machine | 9.7, 39.1, 531 | 40 | 114 | 279 | 751 | 451 | 4.8 |
| With the nudge | 9.6, 32.0, 473 | 34 | 113 | 265 | 382 | 305 | 4.4 |
| The same, with data in memory | 7.5, 31.4, 479 | 34 | 123 | 270 | 508 | 85 | 3.3 |
| The nudge, a shallow replay and low priorities | 10.2, 31.2, 503 | 36 | 117 | 363 | 329 | 316 | 4.1 |
| Those and a shy pace, over 64 s | 9.8, 30.9, 491 | 35 | 118 | 329 | 197, and 155 later | 433 | 5.6 |
| Those, and no I/O thread for a sudden crowd | 9.5, 31.9, 509 | 39 | 111 | 270 | 377 | 354 | 5.4 |

We did not see the 50 to 61 ms again. The run that came nearest was the first on its machine, where memory is slow to touch.

- **The loss** costs 270: all writes wait 0.22 s for the fence, and a third of them for their resets too.
- **The load's collector** stops it for 10 to 13 ms every four seconds. Each pause costs about 20 slow ms on disk and 8 in memory, with waits of up to 50 ms. That is most of "all else".
- **The return** is what differs from run to run, and has three parts.
  - The restarting brokers read their WALs at 470 to 930 MB a second, and the survivors' syncs took up to 58 ms. The kernel read 8 MB ahead for each.
  - Half a second later they delete what the last run left. The file system discards at once, which kept the disk busy for 0.3 to 1.3 s in each second. The same happens at some checkpoints, for 20 to 30 slow ms.
  - Until leaders go back, each survivor has half as many writes again, two followers once more, and the catching up. In memory the brokers' cores were then 83 to 93% busy, and data threads waited for one.
- **What has changed since 0.4.0** is the headroom. Its data threads ran for 0.52 of the time in the dark, and today's for 0.65, beside their syncs. [Gathering on demand](gathering-on-demand.md) spends that on the median.

## What we changed

| Change | Its own gain |
|---|---|
| A replay reads 256 KB at a time, with as much again on its way | The second after the restart, with its deletions, had cost 240 and 580 on disk, and then cost 46 to 247. The low priorities came with it. A restart's own time was not measured. |
| Threads that move old data have a low priority | Not measured by itself. Data threads waited for 0.5 to 0.6 cores in the return, and for 0.6 to 1.0 before. |
| Survivors nudge Java's producers | The longest wait was 473 to 509 ms in five runs, and 531 in two without. Partitions that are led elsewhere pay: theirs rose from 260 to between 290 and 380. |

[An earlier nudge](telling-clients.md#earlier-a-nudge-for-producers-commit-1c03452-since-removed) made waits longer, since batches then overtook those that waited at the dead. Now it is given only where a floating address brings resets within 80 ms.
It is to spare producers [the back-off](spread-tickles.md) that two resets at once cause. We had expected 350 ms, and did not trace the rest. The nudged answer waits for its request's other batches, so it may often come together with the resets.

| Not kept | Why |
|---|---|
| A shy pace, which begins at its least rate and keeps what was usual for longer | The return cost no less in all, and took 1.3 s longer. It would mostly have moved slow writes out of the minute. |
| No I/O thread for a sudden crowd, as after each pause of the load | No gain that one run shows. |
| Dropping the replayed WAL from the page cache | A last frame whose sync had failed may lie only there. We found that by reading. |

## A stalled controller, and a crawling disk

[The simulator](early-commits.md#a-slow-disk-and-a-stalled-controller) had both within the minute's 1%, and real clients were far outside it. The simulated writers each wait for themselves. A Java producer's answers keep their order on each connection, so one late follower
holds all its writes to the six leaders of the other racks. With the victim's own, that is seven ninths of all, and not a third.

| One run each, at full load | Slow ms | Led elsewhere, longest | Leaders left after |
|---|--:|--:|--:|
| `controller-stalls`, before | 890 | 974 ms | |
| `crawling-disk`, before, in a cluster too young to count as calm | 1,118 | 541 ms | 5.5 s |

- **A voter now stands as soon as its own writers find the controller's broker overdue,** if it has not heard the controller for 400 ms either. That is after 500 ms, which no ordinary hiccup lasts. A majority must find the same, and a new controller keeps its 3 s.
  Where most voters share no partition with the controller, it still takes a second. To react at 80 ms, as for other brokers, voters would need the controller's memory of hiccups, and so would its successor.
- **Answers of 300 ms are few, so their harm took 3 s to add up,** and the 2.5 s of slowness only began then. The pauses before now count, from 3 s in all.
  Our first rule held for any late broker, and two scripts failed: a partition that slows any leader moved twice, and among three slow brokers a readiness failed. It now needs answers of 250 ms, beside prompt ones.
  In the second script a healthy follower left an ISR just as its leader was demoted. We did not trace that, and other timings may meet it too.

In the simulator the controller's stall now holds other leaders' writes for 531 ms, and the disk's leaders leave after 3.05 s. By arithmetic a stalled controller then costs just about the minute's 1%. **Neither was timed on real processes since.**

## The target at 1/64

[The manual](figures-before-0.5.0/target.md) has the rows, which are of 7f5637ca and a0c71998. The worst was a replacement with a p99 of 7 s, while the cores were three quarters idle and the disk moved 500 to 600 MB a second, reads included.
We suspected the pace of catching up, and had a release build print its marks. But the waits did not come again: the p99 was 169 ms on a fresh disk, whose writes went from 0.2 to 3 ms meanwhile, and 48 in memory.
So we take it for the limit of that disk. That is inferred, since the later runs also had 40% less to copy.

The three brokers write 2.2 times the 234 MB a second that their copies need, which leaves such a disk nothing for a rebuild. That is the first gap to close. In memory the calm p99 is still twice its bound.

## Not measured

- **The code as it was merged,** with several deciders by default. In the one try, of 4ac5e074, the host took 15 to 27 of the 32 cores: the median was 146 ms, the p99 622 and the longest wait 2.1 s, and no write failed. That says nothing of the code.
- **`rack-loss-agent` as it ships.** Its one run had a p99 of 34.0 ms and a longest wait of 513, but with the nudge, which a broker without a floating address does not give.
- **`rolling`,** and any row three times in turn.
- **A larger part of each turn for clients.** After a pause of the load about 90 requests wait at each broker, and a turn serves them for only 1 ms. In 4ac5e074, `SLOTS=5` lets five ways to take a turn alternate within one run. It never ran.
- **Deleting slowly** after a restart and a checkpoint.

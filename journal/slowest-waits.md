# The slowest waits

## The load generator

It stalled for half a minute when thousands of producers lost their first connection together, since each thread then linked the same lambda. It now hangs up on a spare producer first.
It also has the JVM compile no path away, which was [the second spike](the-second-spike.md). `result.json` has each leader's longest wait for every tenth of a second, from which the causes below were read.

| `herd`, one run each on a busy machine | p99 | A median second's p99 | Longest |
|---|--:|--:|--:|
| With the spare producer | 72 ms | 18 ms | 1,551 ms |
| And a collector without pauses, and no producer closing inside the window | 13 ms | 7 ms | 336 ms |

What is left is 0.3 s at each stop, in which every producer learns its new leaders.

These are single runs on a quiet 32-core machine, before any change to the brokers. No write failed.

| p99, longest | cfeff3c | `a4584148` |
|---|--:|--:|
| `rack-loss-stock` | 48, 573 ms | 50, 448 ms |
| `machine-loss` | 186, 4,444 ms | 118, 4,506 ms |
| `blackout` | 3.8, 5.1 s | 3.5, 4.5 s |

The load's cores were 83 to 90% busy and the brokers' 29 to 38%. A calm second's p99 was 20 ms, and 40 ms every four or five seconds, as the load's collector would cause. So in `rack-loss-stock` the load alone
rules out a p99 of 0.4 times cfeff3c's. We did not measure what compiling no path away costs it.

## A stalled follower

Writes waited 530 ms, of which 500 were one constant. **That constant cannot simply be lowered.** The seeds of ordinary weather pause every machine for up to 400 ms and allow no reaction,
and a stall looks like such a hiccup until it has outlasted one. Only the past can tell them apart.

| Design | Longest write, simulated | Runs of ordinary weather on three brokers that react |
|---|--:|--:|
| Wait 500 ms | 532 ms | none |
| Always wait 80 ms | | nearly all, by reasoning |
| Wait 80 ms if no pause of 80 ms has passed in the last 20 s (`40ca3f1a`) | 90 to 92 ms | 20 of 100 |
| **Wait 80 ms if no pause of 40 ms has passed in the last 30 s** | 89 to 94 ms | 2 of 150 |

We had taken the hiccups' lengths for evenly spread, and expected the third design to react in one run of 300. They are spread by their logarithm, so most are short. A model of that gives 25% for it,
3.7% for 80 ms and 30 s, 6.8% for 40 ms and 20 s, and 0.5% as built. So a fresh seed with `--calm` can now fail. The 24 of the suite do not.

The price is that a cluster waits 500 ms in its first 30 s, and on noisy machines. That is also what keeps it from flapping on a busy one. `slow.broker.calm.ms=0` takes the other side of the trade.
A lag for a mere pause ends 0.5 s after it, and draws only on the first third of the budget.

The broker now looks at the moment that an answer is 80 ms late, and a leader proposes as soon as it sees the record. Each had waited for a timer of 25 ms. With 500 ms, that took three simulated stalls from 532, 534 and 557 ms to 526, 516 and 536.

Nine real brokers ran `follower-stalls` at a tenth of its load, on a busy machine. The three stalls held writes for 113, 100 and 103 ms. One stall of cfeff3c held them for 637 ms.

## A link that is too narrow

Slowness had to last 2.5 s after its harm had added up, so that a stall moves no leader. But a queue is no stall: answers go on coming, each later than is tolerated, and the broker finds the same of most
of its peers. A slow disk does not wait for its peers, and a cut link gave its last answer promptly. A queue of 500 ms now costs the leaders 1.25 s after the trouble began.

| From a fourfold surge until the broker leads nothing | Before | After |
|---|--:|--:|
| Nine real brokers at a quarter of `narrow-surge`, on a busy machine, one run each | 3.49 s | 1.52 s |
| Simulated, five dice | | 1.55 to 1.60 s |

- Our first rule waited for the bucket of harm too. Large frames are answered rarely, and each adds only 120 ms, so it took over 2 s for four dice of five.
- It also took any broker for queued whose peers all owed an answer. After a cut of 2 s that holds until TCP's next retransmission. We found that by reading.
- The second rule demoted a broker when every link was narrow, and one whose disk crawled most. Two old scripts caught it. The other peers must now be prompt, and few brokers queued.

A burst that fills one broker's link for over 1.25 s now moves its leaders, where 3 s were needed. A controller's own demotion waits in its queue. The simulator's queues have no bound, and there it missed the 2 s.

## A disk that pauses

With pauses of 10 ms in every 50, nothing was ever wrong. But freezing a file system takes 50 ms by itself, so the yardstick's "10 ms" holds a write for 63 ms in the median. That is over the tolerated 40 ms,
ten times a second, and cost the broker its leaders after 8 s. Its typical write was within the tolerated wait all along. An answer under twice that wait now counts as harm only if the typical one is late too.

That keeps the leaders of a simulated disk with pauses of 55 ms. On an overloaded machine the freezes took over 80 ms, and the broker was still demoted. `pausing-disk` therefore delays the system calls instead.
In 40 s of it at a fifth of the load, no leader moved and no copy was short.

Our first script seemed to show the fault at a true 10 ms. The simulator looks at a hung disk every 50 ms, which was just the pauses' period.

## A rack's loss

Every write waits about 250 ms for the fence. Those to a dead leader waited 450 to 570 ms, for the tickles' head start of 100 ms and then the client's own back-off. The head start is now 10 ms,
and 2 µs for each partition, which is 90 ms at 40,000. It protects franz-go from asking a broker that has not applied the fence, so that race is likelier on small, busy clusters.

| Longest wait at 0.15 of the load, in turn on a busy machine | |
|---|--:|
| cfeff3c | 861, 567, 721 ms |
| With the shorter head start, among other changes | 564, 568, 565 ms |

We had expected 370 ms. The Java client's log shows its connections reset in one wave. The other 300 ms fit two of its back-offs, of 100 and 200 ms, if it counts a connection that is lost while metadata is due as a
failed update. We did not confirm that. Tickling one address after another might avoid it for three dead brokers, but not for a hundred, and was not built.

In `machine-loss` the fence comes after 3.05 s, and the last write 1.4 s later. We put that down to the client's time-outs too, without a trace.

## At full load

One run each on a quiet 32-core machine, at `9164810d`, which also acknowledges in [one round](one-round.md). Only `rack-loss-stock` took turns with cfeff3c. No write failed, and a calm second's p99 was about 15 ms.

| | p99 | Longest | cfeff3c | Goal | |
|---|--:|--:|--:|---|---|
| `rack-loss-stock` | 30 ms | 545 ms | 38, 639 ms | 0.4 and 0.7 times | **missed:** 0.80 and 0.85 |
| `machine-loss` | 28 ms | 4,473 ms | 186, 4,444 ms, from the first series | p99 0.4 times | 0.15 |
| `rolling` | 31 ms | 627 ms | | p99 within twice the calm one | about twice; no calm minute was run beside it |

In `machine-loss`, partitions that were led elsewhere waited at most 103 ms, against 567 ms.

Three of the nine stops in `rolling` held some writes for 280 to 630 ms. They were those of brokers 5, 6 and 7, which have no vote. The tree that spreads the log leaves a stopped broker out, and did so already
for the entry of its own handover. So it heard of that only by chance, and kept its clients waiting. Its parent now pushes that entry too, and in the simulator it hears within 30 ms.

## With default settings

One round is now off by default, so we timed `933e8487` in turn with cfeff3c, three times each on a quiet 32-core machine. Both ran under the newer yardstick: `yardstick/yardstick run rack-loss-stock BINARY --warmup 15`.
The later fix to followers' confirmations, in `e89a9c4e`, was not timed.

| `rack-loss-stock` | cfeff3c | `933e8487` | Ratio of medians | Goal |
|---|--:|--:|--:|---|
| p99 | 57.8, 36.0, 32.6 ms | 44.4, 39.5, 39.5 ms | 1.10 | 0.4: **missed** |
| Longest wait | 630, 463, 450 ms | 563, 444, 426 ms | 0.96 | 0.7: **missed** |
| Until all copies are in sync again | 6.0, 4.5, 4.3 s | 3.8, 3.3, 3.3 s | 0.74 | |
| The median broker's peak memory | 141, 143, 141 MB | 159, 171, 170 MB | 1.21 | |

Both waits differ less between the builds than between cfeff3c's own runs, so these runs show no gain in either, and the single pair above is no evidence of one.
During the first turn, which was the worst for both, the cores waited longest for the virtual machine's host. The load kept its own cores 78 to 85% busy.

One `blackout` of `933e8487`, with the power off for 3 s, had a p99 of 3,854 ms and a longest wait of 5,018 ms. All seven runs exited with 0, with no failed write and no violation.

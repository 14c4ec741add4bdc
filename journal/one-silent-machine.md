# A short wait for one silent machine

This wait is now [off by default](bugs/frozen-machine-loses-leaders.md). The figures below are with it on. With it off, a dark machine now [waits 2.3 s](failover-waits.md), and not 3.

## The problem

One machine that loses its power or its network is the commonest failure, and it was our slowest. A dead process is fenced at
once and a dark rack after 200 ms, but a single dark machine got the 3 s that a stall gets. In the yardstick's `machine-loss`
the fence took 3.1 s, and the longest write waited 4.5 s.

We had kept the long wait because one machine's silence has innocent causes that a whole rack's does not. A host can freeze a
virtual machine for a second, to migrate it or because it is overloaded. The kernel then answers no knock, exactly as if the power
had gone.

## What a wrong verdict costs

It loses nothing. The machine's leaders move, its copies leave the in-sync sets, and both come back once it has been well for a
while. While it is frozen, writers are better off for the fence than without it. What it costs is churn: two moves for each
leadership, a catch-up for each copy, and some seconds with two copies instead of three. So one wrong verdict is cheap, and a
stream of them is not. The design is therefore mostly about the bound.

## The rule

A machine is *dark* to a witness when every broker on it has left pings and at least six knocks unanswered for
`machine.silence.ms`, plus the measured round trip. The verdict needs what every other does: a majority of the witnesses, and no
word against. Three things withhold the short wait, and the long one then applies as before:

- **Its kernel has accepted a knock during this silence.** That is a stalled process, and any knocks that go unanswered later may
  only have found its accept queue full.
- **More than two machines** are quiet now or have had the short wait in the last minute. Three at once are more likely a fault of
  the network than three losses of power, and a rack has its own rule.
- **The same machine has had it in the last ten minutes.**

Each witness keeps this count for itself, from the fences that it sees in the metadata. So it survives a change of controller, and
needs no record.

| Other bounds, by reasoning | Why not |
|---|---|
| A limit on the share of brokers that is fenced | A frozen machine returns within seconds and frees its place, so freezes could go round the cluster for ever. |
| One machine a minute | Two machines often share a power strip or a host. |
| A budget in the controller's memory | The silent machine may be the controller. |

## The wait

These are simulated times, from the world of [failure-detection](failure-detection.md), with nine brokers and 40 seeds a cell:

    cargo run --release -p shoal-membership --example detectors 9 40

| Wait | Fenced after, median / worst ms | 2 s stall | Loss, jitter | Starved | Frozen for 300 ms | 600 ms | 2 s |
|---|--:|--:|--:|--:|--:|--:|--:|
| none | 3,061 / 3,077 | 0% | 0% | 0% | 0% | 0% | 0% |
| 1,000 ms | 1,061 / 1,079 | 0% | 0% | 0% | 0% | 0% | 100% |
| **400 ms** | 451 / 465 | 0% | 0% | 0% | 0% | 100% | 100% |
| 200 ms | 251 / 265 | 0% | 0% | 0% | 100% | 100% | 100% |
| 100 ms | 205 / 219 | 0% | 0% | 0% | 100% | 100% | 100% |

The percentages are the trials in which a living machine was fenced. A client with a time-out of 1 s gains nothing from a fence
that comes much before that time-out, and loses a second round if the fence comes after it. In a large cluster the witnesses first
need a hint, which takes 150 ms more. So 400 ms is about the longest wait that costs such a client nothing.

## On real machines

An independent check ran 300 brokers on 60 virtual machines, at 1.5 million messages a second, with the short wait on (commit `a6a1108`). There were two
runs of about three minutes. The hosts took up to a third of some machines' CPU, and in one run the network was saturated, with a round trip of 400 ms at the 99th
percentile. Thirty brokers also stalled in each. The short wait fenced no living machine, so the default stays on.

That is about six hours of machine time, which cannot show how often a host freezes a guest to migrate it. Nor did one machine alone lose power in those runs.

In [later runs](scale-runs.md) one machine among 100 did lose power, and was fenced after 0.6 to 0.7 s. No living machine was fenced in some 12 minutes there, or in 12 on 30 machines.
Nor was one in [another 13 minutes](scale-runs.md#150-brokers-for-ten-minutes) on 30 machines of one core, of which one had 50 ms of delay and one lost 5% of its packets.

## Beside the long wait

In three runs of `machine-loss` in turn on a quiet machine, new leaders took 0.43 to 0.47 s at `60c482f`, and 3.0 s at `02ccf13`. The longest waits were 1.13, 1.55 and 1.63 s,
against 4.5, 3.7 and 4.4 s. The last misses the goal of 1.6 s, on a host that was short of CPU. In the same runs `rack-loss-stock` had a p99 of 37, 51 and 54 ms, a longest wait of
0.69, 0.65 and 0.72 s, and a read p99 of at most 68 ms. Kafka did not take turns with them.
In [a later series](first-series.md#losses-of-power-on-a-later-build) it did, and the longest waits of `machine-loss` were 1.17, 1.32 and 1.30 s.

# Cells: a topic's followers are among its leaders

## The problem

[At full size](where-the-time-goes.md) leaders had moved 1.1 s after a rack's loss, and the typical load machine waited 4.9 s. Nobody had timed what came between.

`lab/scale/fleet/rehearse` shows the same on one machine: 18 brokers with `placement.peers=4`, 156 topics of 6 partitions, 780 producers, 18,000 records a second, and tolls of `--packets 4.6 --load-packets 2.6`.
So a topic's leaders are a third of the brokers, and a connection is as quiet as at full size. The load is `shoal bench` with a trace (`cb715b52f`), which times each partition of each producer that the loss cuts off.

| Step, with 0.5.0 | Median of three runs' medians | Of their 90% |
|---|--:|--:|
| From the loss until the fence is committed | 1.81 s | |
| Until the agent has closed the connection | 0.15 | |
| Until the producer knows the new leader | 0.18 | 0.68 |
| **Until it has connected** | **0.31** | 0.47 |
| Until its first write there is answered, with the new leader's sessions | 0.19 | 0.43 |
| Until its backlog is answered | 0.45 | 0.83 |

No step waits for a broker's work. Each is two to four round trips of the congested network, and the longest wait adds up their tails. Only the fence ([its own entry](dark-racks-under-congestion.md)) and connecting can be removed by a broker.
1,310 of the 1,560 needed a new connection, because placement spread a topic's copies evenly, and so chose its followers among the brokers that lead none of it. TLS and a login would add four or five round trips.

## The options

| Option | |
|---|---|
| Prefer a successor that leads the topic already | Not built. Three quarters of the followers led none of it. |
| Prefer such followers, among the peers that a broker happens to have | Not built. The last brokers of a round of dealing seldom are each other's peers. |
| Put each topic on a run of whole cells (`cb715b52f`) | No new connection at all. But a hot topic then fills whole cells, whose leaderships can go nowhere else, and the first topic leaves most brokers empty. |
| **Cells, with each topic's leaders dealt over all of them** | Chosen. |
| That, with up to three leaders of a topic on a broker (`a427bea0a`) | The quickest in two runs of three, and the worst for a hot topic. See below. |
| Fewer peers by default | Not taken. See below. |

A *cell* has `placement.peers` / 2 brokers of each of three racks, so any three of them can share a partition at no cost in links. Leaders are dealt three to a cell, one in each rack. A follower is then taken from its leader's cell,
and among the topic's leaders. A broker still leads at most one partition more of a topic than any other. Clusters of under two cells, which is 60 brokers, and those with unequal racks are placed as before.

Until every broker has 32 copies, followers are spread as before, though within cells. A gap of three copies would set off balancing there, and such a topic may be most of the load. At full size that is the first 30 topics of 400.

Two things had to be added, and each has a test that fails without it:

- **The order of dealing is shuffled in each round.** Otherwise small topics always pair the same three brokers, and an heir went from 124 leaders to 176.
- **Each partition number goes to the leader that has it least often,** since shuffling undoes [the rotation](placement.md#where-a-topic-begins).

## On real processes

Three runs of each, in turn. **The machine was shared, at a load average of 75 to 145,** and the rehearsal sits near its network's limit, so the calm itself differed threefold and more between runs of one build.

| | 0.5.0 | Before this work | Cells, and the first form of the shorter wait | And two leaders on a broker |
|---|--:|--:|--:|--:|
| Partitions of producers that need a new connection | 1,310 | 1,310 | **245** | 285 |
| Connecting: median, ms | 383, 309, 308 | 364, 514, 340 | **3, 0, 0** | 0, 0, 213 |
| From the closing until the backlog is answered: median, s | 1.43, 1.29, 1.33 | 1.45, 1.97, 1.30 | 2.39, 1.05, 1.42 | 0.80, 0.60, 4.10 |
| The median load machine's longest wait, s | 4.8, 5.2, 4.4 | 4.7, 5.5, 4.3 | 5.4, 3.2, 3.5 | 2.2, 1.8, 8.6 |
| A calm write, ms | 824, 482, 537 | 516, 449, 361 | 463, 168, 554 | 131, 121, 2,300 |

So the count is sure, and the times are not. The 245 belong to the first fifth of the topics. Three later runs, with [the final wait](dark-racks-under-congestion.md) and no other build between them, had longest waits of 3.0, 2.5 and 2.4 s.
With `placement.peers=2`, one run had 3.9 s. **The goal of a third is missed.**

## What it costs

The controller alone, with 300 brokers and 400 topics of 100 (`what_a_placement_costs_in_a_failure_and_under_a_hot_topic`). Loads are the busiest broker's over the mean, as leader and as any replica, before balancing. Each is one draw.

| | Before | **Cells** | With 12 peers | With 8 | Three leaders on a broker |
|---|--:|--:|--:|--:|--:|
| A topic's followers that lead none of it, of 200 | 152 | **16** | 18 | 25 | 75 |
| Peers | 20–30 | 20–31 | 12–28 | 8–40 | 23–102 |
| Copysets | 4,518 | **8,452** | 3,524 | 1,964 | 12,277 |
| Most leaders, from 134, once a broker has died | 141 | 143 | 148 | 156 | 145 |
| Once a rack has | 202 | 202 | 202 | 202 | 205 |
| One topic has a tenth of the load | 1.20, 1.20 | 1.20, **1.39** | 1.20, 1.48 | 1.20, 1.40 | **1.79, 1.98** |
| … leaders and copies that balancing then moves | 0, 0 | 15, 202 | 20, 204 | 28, 190 | 1,239, 208 |
| Topics' loads follow Zipf's law | 1.49, 1.34 | 1.53, 1.54 | 1.67, 1.65 | 1.46, 1.57 | **2.12, 2.15** |
| … even after | 21 s | 21 s | 21 s | 21 s | 33 s |

- A hot topic with fewer partitions than there are brokers has its copies on a third as many, until balancing moves them.
- There are nearly twice the copysets, so three brokers that fail at once, in three racks, are nearly twice as likely to share a partition.
- Fewer peers cost little in a failure: a dead broker's heir gains 10% with 12, where it gains 7% with 20. But we could show no gain in packets on 18 brokers, so the default stays.
- **Three leaders on a broker** halve a producer's connections, and in two runs the calm write took a quarter of 0.5.0's. But a hot topic then doubles its brokers' load for over half a minute.
  That commit also leaves gaps at full size, which are closed by scattering copies over 102 peers. It would need its own way of dealing first.

## Wrong guesses, and what is left

- We expected stale metadata and refusals by new leaders to matter. In every rehearsal, the last broker had its new leaders before the first agent closed anything, so we hold no request back.
  Metadata's answers were already encoded once, and we did not time accepting by itself.
- `shoal bench` opens a new connection to ask for metadata, and tries dead brokers in their turn. That is the 0.68 s above. Java asks over a connection that it has.
- No stock client was timed on a cluster large enough for cells.
- Topics that exist stay where they are, and repair and balancing know nothing of cells.

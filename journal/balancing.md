# Balancing by load: five measures, and a long wait

**The problem.** The cluster evened out numbers of partitions. After it grew from three brokers to six, one led 5 of the busy
topic's 12 partitions and two led none. But every move makes clients retry, so a balancer must be right and rare.

**Chosen.** Each leader reports its partitions' traffic and size to the controller, every 2 s plus 25 µs for each partition of
the cluster. The controller works out each broker's load from those and the image. When one broker has been pressed in every
review for 15 s, an episode moves leaders and then replicas, until no move helps. A move must lower the sum of the squares
of all loads by a margin, so under a constant load no layout comes twice.

## What "pressed" means

- **Not a busy CPU.** By reasoning only: a threshold on utilisation is never reached on large machines, a gathering broker
  looks busier than it is, and a broker that is slow looks the same as one that is loaded.
- **Not a ratio alone.** In a model of `steady`, popular keys put the busiest broker 10% over the mean, and 27% at worst. A nearly idle cluster
  is always uneven.
- **So both a ratio and an amount:** 15% over the share, and that excess at least 2,000 requests or 4 MB a second, which is about a
  tenth of what a broker on one core can lead. The heavier the load, the closer it is held. That model began no
  episode in 1,000 runs.
- **Five measures, never added up:** requests and bytes as leader, batches and bytes as any replica, and stored bytes once a disk is
  two-thirds full. What a follower costs against a leader depends on the machine. Brokers that are even in each are even at any rate.
- Load is counted at the *preferred* leader, so a failure or a demotion causes no imbalance here and its repair has no rival.

## Policies compared

The controller alone, in simulated seconds, with replicas that catch up at once and reports that are off by up to 10%. Nine
brokers; 85% of the load is in partitions that two of them lead. The median of 20 seeds, and the worst in brackets;
`crates/controller/tests/decisions/load.rs`. "Even" is when the busiest leader came within 20% of the mean for good.

| Load | Policy | Even after | Most led | Most stored | Leaders moved | Copies moved |
|---|---|--:|--:|--:|--:|--:|
| 48 hot partitions | **Chosen** | 20 (22) s | 1.06 | 1.06 | 73 (81) | 34 (46) |
| | Leaders only | 20 (22) s | 1.06 | 1.87 | 34 (36) | 0 |
| | No wait | 4 (13) s | 1.06 | 1.06 | 73 (81) | 34 (46) |
| | Any partition that helps | 20 (22) s | 1.07 | | 79 (102) | 65 (78) |
| 18 hot partitions | **Chosen** | 22 (29) s | 1.09 | 1.06 | 31 (45) | 19 (24) |
| | Any partition that helps | 20 (27) s | 1.07 | | 70 (121) | 44 (75) |
| Other brokers every 2 min, for 10 | **Chosen** | 22 (24) s | 1.06 | 1.07 | 447 (466) | 257 (285) |
| | No wait | 8 (11) s | 1.05 | 1.07 | 442 (479) | 254 (282) |
| Other brokers every 25 s | **Chosen** | never | 4.16 | 2.08 | 353 (375) | 204 (225) |
| | No wait | 5 (9) s | 1.05 | 1.07 | 2,234 (2,292) | 1,627 (1,749) |
| Bursts of 6 s in 20 | **Chosen** | never | 4.02 | 1.87 | 0 | 0 |
| | No wait | never | 2.42 | 1.76 | 1,741 (1,804) | 925 (1,000) |

"No wait" is `PATIENCE` at zero, and "leaders only" is `auto.replica.rebalance.enable=false`. "Any partition" was an earlier
state of the code, without the rule for minor partitions below. Waiting costs 16 s once, and saves thousands of moves that gain
nothing. It does give up on a hot spot that wanders, which a balancer without patience follows at six times the moves, if copying is free.
Leaders alone even out the clients' requests, but the two brokers still store nearly twice their share.

## On real processes

One trial each of the yardstick's workloads, shortened, at 40% of their rates, with a build with little optimisation on 12 cores of a
busy machine. They show behaviour, and are no benchmark. No write failed, and every record was checked.

| | Busiest at first | Even after | Led, at the end | Stored, at the end | Leaders moved | Copies moved |
|---|--:|--:|--:|--:|--:|--:|
| `hot-leaders`, before the rule for minor partitions | 4.06 | 24 s | 0.90 to 1.08 | 0.94 to 1.07 | 89 | 63 |
| `hot-assigned` | 3.97 | 26 s | 0.91 to 1.10 | 0.82 to 1.29 | 79 | 120 |
| `growth` | 2.06 | 22 s | 0.96 to 1.02 | 0.99 to 1.01 | 146 | 279 |

In `hot-assigned` the busy replicas may not move, so what the two brokers store stays uneven, although copies of the quiet topics
make way. Most of the moves in `growth` are those that even out the counts.

A later trial at the same rates missed the goal of 60 s. The machine had over three times as many busy threads as cores, the p99 was about 2 s, and the controller
changed two and four times. `hot-leaders` was even after 71 s, and `hot-assigned` ended at 1.30. No write failed. Each new controller begins its 15 s anew,
and no copy moves for its load while one is catching up, so a cluster that is overloaded throughout is balanced slowly.

## At full size

Half as much load again falls on a tenth of the brokers. Single runs of a build with little optimisation, on a busy machine, so
the times are ranges over several runs.

| | 300 brokers, 40,000 partitions | 1,000 brokers, 200,000 partitions |
|---|--:|--:|
| Time between reports | 3 s | 7 s |
| Reading one from every broker, in all | 4 to 30 ms | 38 to 125 ms |
| Slowest decision under an even load | 9 to 23 ms | 63 to 96 ms |
| Slowest decision while balancing | 40 to 254 ms | 88 to 243 ms |
| Even after | 33 s | 47 s |
| Leaders and copies moved | 922, 588 | 2,916, 1,159 |

A review is put off while a rack is in doubt, but one that has begun runs on the thread that fences. A broker without traffic
reports once in 15 periods.

## What went wrong

- **The two balances made work for each other.** Moving busy replicas makes the counts uneven, and evening those out moved
  load back. Letting the count move whatever stayed within the tolerance gave a dribble of moves for minutes. Now it moves a major
  partition only if that helps the load too, and leaves alone what was placed for its load.
- **Light partitions were moved by the hundred,** since each helped a little. On 16 brokers that took 250 leader moves, and left them
  leading from 4 to 96 partitions. Now minor partitions move only as a last resort, for a broker that is 12% off. At 300 brokers
  that cut the leader moves from 3,786 to 922.
- **Waiting for the leaders to finish did not scale.** Leadership passes only among a broker's 20 peers, and 300 brokers were still 21% off
  after 150 s. Replicas now wait for three rounds at most.
- **Pressure that cannot be mended began one episode after another,** and noise made some move look good in each. An episode now
  notes what it leaves, and only a change from that counts.
- **That note was first taken too readily.** In the simulator an episode ended just after a rack's return, while the busy
  partitions were still waiting for their preferred leaders, and their imbalance was accepted for good.
- **Two equal giants on one broker each counted as its largest,** and neither moved. The simulator found that too.
- **Moving a group's coordinator kept a dead member alive.** A new coordinator gives every member a whole session, as Kafka's does, because
  heartbeats are not on record. In seed 7012000 of a6a1108 two episodes moved one coordinator, 27 and 50 s after a member had died, and that
  member still held its partitions after 90 s. Such a move also makes the group load again, so it is not the free move that a leader's is. The groups'
  partitions are now weighed, but never moved for their load. Putting a member's silence on record would cover failovers too, and was not
  built: it costs writes and a format, and each failover already costs one session at most. So a broker that is pressed by commits alone stays pressed.
- **A stalled broker was left out altogether.** But load is a cause of stalls. It may give, and may not take.
- An episode that had begun for replicas alone ignored brokers that were added meanwhile. One in 660 random growths found that.

## On record, and not

Reports are not. The outcome is one field of a partition, `load_leader`, which overrides the first replica as its preferred
leader. Reordering the replicas would have needed no field, but would have changed what an operator assigned, and looked like an
uneven count of preferred leaders. With the field, a new controller undoes nothing while it knows nothing.

## Known limits

- Brokers are taken to be equally strong.
- With fewer than two hot partitions for each broker, single moves and pairs can get stuck. One in 380 random loads on up to 16
  brokers ended at 27% over the mean.
- A partition with a copy on a broker that is down stays put, so nothing is balanced while one rack of three is lost.
- Requests are counted as batches. A request that holds many costs less than that says, and what groups' coordinators do
  is seen only as writes.

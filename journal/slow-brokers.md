# One slow broker

This is the first design. It cost more than it gained, and [a calm cluster](calm.md) tells what replaced it.

## The problem

A write waits for the slowest of three brokers. Nothing was done about a follower under 250 ms behind, or about any slow leader whose
jobs [stayed within their allowances](useless-brokers.md). On 60 virtual machines one had lost a third of its processor to its host, and
a typical second's p99 was 233 ms. It fell to 157 ms while that machine's whole rack was dead.

## Who judges

A stuttering broker cannot time its own stutter well, and one with a narrow link sees only that all its peers are late. So others judge.
A leader already learns when a follower has synced each frame, and that one time covers the follower's processor, disk and network. A
broker that only leads is sent a probe, which makes it sync one small write. Each broker compares its peers with their median, and so its
own illness, or everyone's, accuses nobody.

The witnesses' pings were the other candidate, by reasoning only. They miss the disk and the data thread, and at 300 brokers each is pinged
too rarely to see a stutter.

Complaints go to every voter by UDP, so that they do not queue behind records and a new controller has them already. Two peers must agree,
and a third of those that time the broker. A leader with a single partition asks two other peers to probe the accused.

## What is done

There are two steps. A broker that *lags* leaves the ISRs and keeps its leaderships, which is cheap and can be done on 30 ms of evidence. One
that stays slow is *demoted*, exactly as a useless one is. The first is a field beside the broker's duty and not a further duty, because the
broker still serves: it is a candidate for everything that it was before, only a worse one.

Neither adds a safety rule. The replicas' model already lets the controller drop any follower at any time while two trusted members remain,
or elect any trusted one, with disks rolling back. We gave that condition a name, and the model finds a lost write without it.

These were only reasoned about:

- **Acknowledging on any two of three** hides even the first 30 ms. But the whole ISR must hold a write, and after one restart an election
  would need all three.
- **Each leader shrinking its own ISRs sooner** needs no voters' account. It makes a proposal for each partition, has no view of the cluster
  with which to stay calm, and waits for a stalled controller.
- **Not counting a slow leader's own disk** would help during a disk's stall, and does nothing for a processor or a link.

The record must commit even if the slow broker is the controller. So a voter that finds the controller lagging gives it 10 ms to record that
itself, and then calls an election. Slow brokers also become leaves of the tree that spreads the log.

## Time to react against needless moves

**These are simulated times**, among nine brokers with a p99 of 4.5 ms. "Stall" is the longest write to a partition that a broker, stalled
for 2 s, only follows. "Blip" counts the leaders moved by 2.5 s of stuttering. The last three columns are totals over 21 runs of 40 s among 3,
6 and 9 brokers, 18 of which have every broker stuttering, or losing packets, or with a slow disk or a narrow link. Nothing should happen in them.

| Design | Stall | Demoted after | Blip | Found to lag | Demoted | Controllers replaced |
|---|--:|--:|--:|--:|--:|--:|
| None, as before | 275 ms | never: the p99 stays at 97 ms | 0 | 0 | 0 | 0 |
| **As built:** overdue at 30 ms, demoted on 8 of 10 half seconds | 47 ms | 4.1 s | 0 | 108 | 0 | 11 |
| Overdue at 10 ms | 25 ms | 3.4 s | 0 | 107 | 0 | 13 |
| Overdue at 100 ms | 117 ms | 4.1 s | 0 | 65 | 0 | 4 |
| Demoted on 3 of 4 | 47 ms | see below | 2 | 107 | 1 | 9 |
| Demoted on 16 of 20 | 47 ms | 6.2 s | 0 | 108 | 0 | 11 |
| No allowance for chance | 47 ms | 4.1 s | 0 | 109 | 1 | 12 |

Nothing happened in the three runs without a fault. Where all are ill, brokers do take turns at lagging, which costs a copy for some seconds
and moves no leader. A wait of 10 ms looks free here, but simulated disks and threads have none of a real machine's hiccups. With 3 of 4 the
blip was demoted, and the broker that really fell ill soon afterwards was taken for its heir and spared: a needless move costs more than itself.

Time until the broker led nothing, and the longest write, in the scripts. The typical p99 afterwards was 4.4 to 6.0 ms.

| Fault of one broker | Relieved after | Longest write |
|---|--:|--:|
| Stops for 100 ms in every 150 | 4.1 s | 104 ms |
| Stops for 40 ms in every 440 | 4.1 s | 43 ms |
| Stops for 150 ms in every 1,950 | 20 s | 152 ms |
| Disk jobs take up to 15 ms, or 100 ms, more | 4.1 s | 33 ms, 324 ms |
| All it sends is 8 ms, or 50 ms, late | 4.0 s | 21 ms, 206 ms |
| It loses 5% of what it sends | 4.1 s | 538 ms |
| Its link is too narrow | 4.1 s | 443 ms |

A stalled controller cost the partitions that it follows 47 to 64 ms. With a stuttering broker out, every ISR had two live members 280 ms after
another rack lost power, and 730 ms after if the slow broker's packets were 150 ms late.

Nine real brokers ran two of the yardstick's faults once each, unoptimised, at three tenths of the load, on a busy machine whose p99 was 11 to
86 ms before the fault. The stuttering broker was found to lag after a wait of 30 ms, had lost its leaders after 3.9 s, and the longest write took 0.42 s.
For the narrow link those were 30 ms, 3.8 s and 4.6 s. Neither run failed a write or blamed another broker. They say nothing of the settled p99.

## What went wrong

- **Chance picked culprits.** With 2% loss on every link, some broker is the worst for a few seconds, and one was demoted. Raising the bar by what
  is usual among the others was not enough: 21 further runs had three needless demotions, since a lagging broker's complaints are not heard, and
  the others then look better than they are. Now a peer must also do worse than the median peer has at any time in the last 4 s.
- **A stalled controller took 145 ms in one script, for a reason that was not ours.** A voter kept only the newer of two answers that waited for its
  disk. When one append had overtaken another the newer said less, and the commit waited for the next heartbeat.
- **Two slow brokers in different racks share partitions,** and an ISR cannot drop both. No judgement helps there, so one of the two copies is now
  rebuilt elsewhere at once.
- **A first wait of 64 s** before leadership returned outlasted the minute that the fault tests allow for a cluster to be whole. It is now 40 s.

## Not known

No real failing device or noisy neighbour was tried, and no cluster of more than twelve brokers. The entry for one broker passes over every
partition, as a fence does, and was not timed at 40,000. A broker that is slow because of its own hot partition is demoted once, and tried
again at growing intervals, since the voters do not know its load.

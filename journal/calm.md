# A calm cluster

## The problem

[The first design](slow-brokers.md) stopped waiting for a broker within tens of milliseconds, judged it only against its peers, and put no price on reacting.
Among 300 brokers on 60 virtual machines, with no fault, it moved 3,687 leaders in 90 s and left 8% of the partitions short of a copy. It blamed the right
machines, but for waits of 11 to 60 ms, and each looked well once it was relieved. On one machine it did five more harms, which are now the scripts in
`sim/tests/scripts/calm.rs`. The worst was that every needless election restarted the wait before a rebuild, so a dead broker was never replaced.

The state was scattered too. Seven waits lived in memory, eight places said who may be given work, and findings reached the controller by three routes.

## The designs, gain against price

Nine brokers on a quiet machine. The first two columns are of three runs, or one for `hiccups`. The last is of **one run**, taken while the bar was still twice the median.

| | The quick trigger | Its thresholds raised | This design |
|---|--:|--:|--:|
| `slow-cpu`: settled, the minute's p99, longest | 14–16, 24–71, 300–600 ms | 14–15, 57–85, 400–500 ms | 14, 34, 220 ms |
| `slow-disk` | 16–18, 53–70, 800–1,900 ms | 17–20, 95–114, 300–1,500 ms | 19, 94, 520 ms |
| `slow-link` | 14–15, 105–198, 3,300–4,300 ms | 14–15, 466–622, 3,700–4,100 ms | 15, 207, 3,590 ms |
| `hiccups`: p99, partitions short, elections | 49 ms, 31%, 2 | 55 ms, 0, 0 | 57 ms, 0, 0 |
| A stalled follower is waited for (simulated) | 47 ms | 270 ms | 530 to 580 ms, or 1 to 1.5 s if it is the controller |
| A bound on the price | none | none | the budget |

The fault in `slow-link` ends just as the first trial of that broker begins, which would have cost a few more slow seconds.

## What is done

[broker-states.md](../docs/internals/broker-states.md) has the rules. These are the reasons.

- **Harm is time beyond the operator's wait, in a leaky bucket.** One bucket is quick for great harm and patient for small harm, where there were three bars
  and an allowance for chance. It lives at the broker that waits, so an election loses no evidence.
- **Waits count by the age of the cluster.** The date was the other candidate, but a wrong clock would then start a rebuild early. Records that only tick would
  wake an idle cluster. So each record of health carries a reading, and every broker lets the last one run on by its own monotonic clock.
- **Leaders take a slow broker out of their ISRs, and the controller only records it.** That costs a second commit, about 25 ms. It leaves idle partitions their
  copy, removes one of three rules for leaving an ISR, and is decided by the one broker that knows whether the other follower keeps up.
- **No election for a controller that lags.** It records that itself, and steps aside once it is demoted. One that is stalled is replaced after a second, as ever.
- **An idle broker's recovery counts as further lapses.** A first hold-down of ten minutes would be calmer than 40 s, but the fault tests demand preferred leaders
  within a minute, and a short first trial is also what a passing fault deserves.
- **A leader waits 2.3 s for a follower that nobody else complains of, where it was 250 ms.** With 3% loss and 28 ms round trips everywhere, the simulator had no
  partition short and a p99 of 527 ms, against 4% and 535 ms. Among 150 brokers on a nearly saturated network the short rule bought nothing either, in one run each.
  The price is paid when one link is cut or a whole rack stalls. `follower.lag.max.ms` brings the old rule back.

## How much slower is slow

This took three guesses, and only real machines told them apart. They were 150 brokers on 30 virtual machines, one run each.

| The bar, beside the tolerated 40 ms | Result |
|---|---|
| Twice the median peer's longest wait | Calm at a light load, and it relieved a machine with 50 ms of delay in 4.7 s and one with a capped disk in 3.5 s. It missed 5% loss, which raised the p99 from 29 to 45 ms. **Near saturation it failed:** hosts that took 2 to 7 times as long were demoted, 399 to 783 leaders moved, and where we could tell the p99 hardly changed. |
| No more than 40 ms while the median peer keeps to that | A guess made before those figures came, in the wrong direction. |
| **Six times,** as built | The faults that were worth a reaction took 9 to 60 times as long. It is calm in a script made after the failed run. [Among 300 brokers](scale-runs.md#300-brokers-by-script) on other machines, with a round trip of 5 ms in the median, it blamed nobody in a quiet minute or for the starved machine, and nobody either at 23 ms. |

Six times failed two fault tests on a busy machine. Among three brokers the median peer is the only other one, and its odd wait of 20 to 40 ms hid a broker
that took 240 ms all the time. On a quiet machine it had also let the minute's p99 of `slow-disk` rise to 253 ms and that of `slow-cpu` to 58 ms, in one run each. So fifteen times the typical wait is now enough as well. By our estimate that changes nothing near saturation, where the typical wait is
about half of the longest.

Another rule, for a peer whose every answer is twice as late for a second, found 50 ms of delay among peers that take 25 ms. We dropped it, since a host with a
standing queue looks the same.

With the bar as it is now (`60c482f`), on a quiet machine, **two goals for the minute's p99 are missed.** No write failed.

| | Runs | Settled | The minute's p99, and its goal | Longest |
|---|--:|--:|--:|--:|
| `slow-cpu` | 1 | 14 ms | 56 ms; 100 | 0.30 s |
| `slow-disk` | 3 | 18, 18, 20 ms | **116**, 98, **183** ms; 100 | 0.61, 0.45, 0.65 s |
| `slow-link` | 1 | 14 ms | **425** ms; 300 | 3.6 s |
| `hiccups` | 1 | | 57 ms, with no copy short and no election | 0.13 s |

The host took CPU away during the third `slow-disk`. On 30 real machines [this bar did nothing for ten minutes](scale-runs.md#150-brokers-for-ten-minutes), but it left 50 ms of delay unrelieved at a very light load.

## Where the time goes

The minute's p99 meets its goal if the writes that take longer add up to less than 0.6 s of the load. We counted them for each second, on a quiet machine, at `77ebcb7`
and with the rule for a broker on the edge. One run of each fault lasted the minute, and gave a p99 of 79 ms for `slow-disk` and **398 ms** for `slow-link`. The others were cut short after the relief.

| Seconds of the load that miss the goal | `slow-disk`, 2 runs | `slow-link`, 8 runs |
|---|--:|--:|
| The first second, in which it is found to lag | 0.14, 0.20 | 0.16 to 0.20 |
| The next | 0.05, 0.07 | 0.10 to 0.11 |
| The third | 0.03, 0.06 | 0.11, 0.11, 0.11, 0.12, 0.14, 0.15, **0.27**, **0.44** |
| Later. It is demoted after 3.5 s, and 3.2 s | 0.03, 0.11 | 0.01 to 0.05 |
| In all | 0.25, 0.44 | 0.39 to 0.58, and **0.73** in the run of a minute |

We found no step to remove. The demotion commits within 3 ms, and may not come before 3 s if a blip of 2.5 s is to move no leader. Until then the broker leads a ninth of the load, which is the 0.11.
What missed the goal was the third second, in which writes to sound brokers sometimes wait too, and **we do not know why.** In four runs that were watched for it, among them that with 0.27,
the load had no pause of its collector and the machine no stall of its disk. In four others the load's cores were all busy from the fault to the relief, and the brokers' about 30%, so we suspect the Java
client's own retries. Two more runs with stock time-outs, not in the table, had no such second and 0.44 and 0.52 in all, which is too few to tell.

Our guesses were a broker that is taken back too early, and the first trial. Neither added a write over the goal in the two whole minutes. `hiccups` had a p99 of 55 ms with the new rule, no copy short and no election.

## Each rule, switched off in turn

We ran the scripts on slow and stalled brokers with one rule off at a time. A planted bug now switches off most of those that stayed.

| Without | What got worse | |
|---|---|---|
| The comparison with the median peer | Copies were lost where everybody was slow. | kept |
| The limit on what one answer adds | 4 of 24 seeds of ordinary weather reacted. | kept |
| The complaint of one overdue answer | A stalled follower was waited for throughout. | kept |
| Excusing stalls of 1.5 s and more | Stalls of 2 s added up to a demotion. | kept |
| Probing leaders; probing three peers; asking for second opinions | Two or three scripts failed for each. | kept |
| Sparing a whole rack; sparing more than may be out | Leaders moved, for no gain. | kept |
| Sparing the heir of a hot partition | It went round its replicas, with six leaders in 40 s. | kept |
| A second of grace after any broker comes or goes | Nothing. | deleted |
| No blame while a rack is in doubt | Nothing. | deleted |
| No demotion for slowness while a broker's own work is late | Nothing. | deleted |
| Ignoring a sidelined broker's complaints | Nothing. | deleted |
| Excusing a round of catching up | A restarted broker whose disk was busy with old records lagged, and was not back in sync after 30 s. | kept |
| That a third of its peers must agree, and not just two | Among 18 brokers, one that only two leaders could not reach was found to lag. | kept |
| The leader's probation for a follower that it has dropped | On one link that fails for 400 ms in every 800, 71% of the writes took over 40 ms instead of 38% when connections were reset too. With `follower.lag.max.ms=250` and no resets it was 28% instead of 3%. | kept |
| The voters' count of machines that have had the short wait | Freezes that went round the cluster fenced all nine machines in 41 s. | kept |
| The doubling of the balancer's patience | A wandering hot spot moved 2,203 leaders in half an hour instead of 352, and spent the budget twice. Its test had passed all the same, since a spent budget also ends the episodes. | kept |

The last three stay in memory. Each is about something that has no record of health: one link, one machine, and the whole cluster's load. With the default
`follower.lag.max.ms`, the leader's probation did nothing for a link that is silent for 3 s at a time, because it is forgotten before the follower can be dropped again.

Our first script for catching up capped every link at 11 MB a second. The broker that caught up was not blamed, with the rule or without, but **two of the leaders that fed it
were,** since their other answers queued behind its rounds for 80 ms. That is not mended.

## A broker on the edge

A lag ended after 2 s without an accusation. So a broker that stalled for 2 s in every 5 lagged 12 times in a simulated minute, kept writers waiting for 0.5 s each time,
and used half of the budget of nine brokers. It now lags twice, and after that no write to a partition that it only follows took over 9 ms.

| | |
|---|---|
| Every lag is a lapse | Only reasoned about. Lapses last ten minutes, so a host with one stall in each half minute would soon be out for half of the time. They would also lengthen the hold-down of a later demotion. |
| A second counter in the record | It changes the format of every data folder, for a wait of at most 16 s. |
| **Well for twice the longest pause between accusations,** of those under 8 s | It needs no count, ends with the trouble, and every voter has it already. |

## Demoted twice

A broker that is slow only while it leads is demoted, tried after 40 s, and demoted again. Two rules would prevent that, and we took neither.

- **Refusing a second demotion** would leave its writers waiting for seconds, for the rest of the ten minutes.
- **A first hold-down of ten minutes** is the better rule, and the shorter. But the fault tests end their faults as soon as the broker is relieved, and then demand preferred
  leaders within a minute. Nothing that we measure tells such a broker from one that relief has cured.

A demotion for uselessness must never wait, so only its price is bounded. From the fifth lapse on the broker is held down for over ten minutes, and has no leaderships to lose.
It can still leave and join its ISRs after each probation of 8 s.

## Loss that goes unnoticed

With 5% loss on one of 30 machines the p99 rose from 29 to 45 ms, which is 1.55 times and misses the goal of 1.5. We changed nothing. After the two faults that were
relieved in the same run it was 42 and 40 ms, so a reaction might have gained 5 ms, for the leaderships and third copies of five brokers. A bar that low demoted sound hosts near saturation.
Where a lost packet costs 200 ms, as in the simulator, the same loss is routed around.

## Not known, and not done

- The code did not shrink. The sources of `membership`, `replication`, `controller` and `metadata` had 13,296 lines at `a6a1108` and 14,456 at `77ebcb7`, with other work too.
  Trying the last five rules deleted none, and the rule for a broker on the edge added ten lines.
- A broker that stalls less often than every 8 s lags each time, and only the budget bounds that.
- The budget's prices are judgement, and were not measured. No real cluster has spent it.
- A swamped broker is recognised by its traffic, so one that few but costly requests slow down is demoted once.

# Noticing failure

## The problem

An acknowledgement needs every in-sync replica, so until a dead rack is fenced nearly every write in the
cluster waits. Yet a 2 s stall must move no leader. A single time-out has to exceed the stall, and so costs
every failure about 3 s: Kafka, tuned that tight, needed 4.8 s at best for new leaders in the yardstick.

## What we compared

Three kinds of detector in one seeded world (`crates/membership/tests/world`). **These are simulated times**,
with a 2 ms round trip and an election that is assumed to take 20 ms. The rivals are judged kindly: their
observer is never harmed and needs no election, while the graded detector loses its controller with the rack.

    cargo run --release -p shoal-membership --example detectors 9 100

The first three columns are the median and worst milliseconds until all the dead are condemned. The rest
are the share of trials that condemned a healthy broker. "Loss, jitter" is a minute of 5% loss and up to
50 ms each way. "Starved" is a minute in which each wake-up waits up to 60 ms, and one in a hundred up to
600 ms. A blip cuts off one rack for that long. Nine brokers in three racks, 100 seeds a cell:

| detector | crash | rack | one machine | 2 s stall | 2 s rack stall | loss, jitter | starved | 100 ms blip | 150 ms | 300 ms | 1 s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| SWIM, LAN defaults | 5741 / 9996 | 6919 / 11005 | 5741 / 9996 | 1% | 5% | 8% | 0% | 0% | 0% | 0% | 5% |
| SWIM, probe 200, suspect 2500 | 2875 / 3685 | 3125 / 3884 | 2875 / 3685 | 0% | 0% | 5% | 0% | 0% | 0% | 0% | 92% |
| SWIM, probe 200, suspect 1000 | 1360 / 2178 | 1618 / 2384 | 1360 / 2178 | 98% | 100% | 82% | 0% | 0% | 0% | 0% | 89% |
| SWIM, probe 50, suspect 150 | 232 / 341 | 292 / 567 | 233 / 341 | 100% | 100% | 81% | 84% | 0% | 91% | 100% | 100% |
| heartbeat, time-out 3000 | 2818 / 2997 | 2952 / 3000 | 2818 / 2997 | 0% | 0% | 0% | 0% | 0% | 0% | 0% | 0% |
| heartbeat, time-out 1500 | 1414 / 1500 | 1471 / 1500 | 1414 / 1500 | 100% | 100% | 0% | 0% | 0% | 0% | 0% | 0% |
| heartbeat, time-out 200 | 191 / 201 | 196 / 200 | 191 / 201 | 100% | 100% | 0% | 100% | 0% | 0% | 100% | 100% |
| graded, no shortcut | 5 / 5 | 3064 / 3079 | 3061 / 3079 | 0% | 0% | 0% | 0% | 0% | 0% | 0% | 0% |
| graded, rack wait 500 | 5 / 5 | 523 / 539 | 3061 / 3079 | 0% | 0% | 0% | 0% | 0% | 0% | 0% | 100% |
| graded, rack wait 200 | 5 / 5 | 222 / 226 | 3061 / 3079 | 0% | 0% | 0% | 0% | 0% | 0% | 100% | 100% |
| graded, rack wait 150 | 5 / 5 | 171 / 175 | 3061 / 3079 | 0% | 0% | 0% | 0% | 0% | 3% | 100% | 100% |
| graded, rack wait 100 | 5 / 5 | 131 / 142 | 3061 / 3079 | 0% | 0% | 0% | 0% | 0% | 100% | 100% | 100% |

At 99 brokers (10 seeds) SWIM's LAN defaults miss the promised 15 s for a rack, the tuning that survives stalls
takes 4.2 s, and the graded detector still takes 222 ms. One silent machine then takes it 3.3 s, because with no
traffic in this world it must first be noticed.

As a check on that world, we ran real brokers once on loopback addresses of one 32-core machine that was busy
with other work (load average 54 to 80), with no topics and their data in memory. Racks were silenced by a packet
filter. Each time is until a surviving broker's Metadata answer left the dead out, so it includes election and commit:

| brokers | killed: other, then two first voters | each rack in turn | stopped for good | 2 s stalls of each rack, and all | idle, whole brokers |
|---|---|---|---|---|---|
| 9 | 15, 20, 16 ms | 232, 226, 218 ms | 3.1 s | nobody fenced | 0.16 cores |
| 300 | 51, 174, 224 ms | 273, 247, 225 ms | 3.6 s | nobody fenced | 0.58 cores |

Eight more kills among 300 took 27 to 129 ms, of which 5 to 44 ms passed before the process had exited.

## What we chose

Graded evidence, with a rack wait of 200 ms (`rack.silence.ms`). No single time-out is both under 2 s and
calm. Asking the kernel as well as the process is, because a stalled process's kernel still accepts a connection.

**The price** is in the last columns: a rack that is cut off, or whose virtual machines are all frozen, for
over about 200 ms is fenced, where a 3 s heartbeat would have ridden it out. That moves leaders and loses nothing.
Raise the wait, or set `rack.shortcut.enable=false`, where such blips are common. A wait of 100 ms was as calm
as 200 in every other column. We did not take it, by reasoning: clients wait out a 1 s time-out of their own on a
dead leader, so the slowest writes would gain little, and real networks have blips that this world lacks.

The other choices, by reasoning:

- **Knocks, not `TCP_INFO`.** The design read acknowledgements on a kept connection. A bare connect needs no
  standing connection from each witness to each broker and no Linux-only call, and also tells refused from silent.
  Each acceptance doubles the gap to the next, so that a stall does not fill the accept queue and look like darkness.
- **The voters are the witnesses.** They span the racks, and whoever wins the election already holds the reports,
  so the election (begun after 100 ms) hides inside the rack's wait: the same 190 to 250 ms whichever rack dies.
- **Sentinels.** A witness pings one broker a rack every 20 ms, in turn, and the whole rack when two go unanswered.
  That cost does not grow with the cluster. Idle, the world counts 2,744 wake-ups a second over 9 brokers, 4,902 over 300
  and 7,718 over 1,000: at 24 µs each, 0.07, 0.12 and 0.19 cores.
- **Silence counts from the first unanswered question**, not from the last answer. It costs half a beat, and a
  witness that did not ask cannot accuse.
- **A majority, and no word against.** One witness that hears a broker keeps it. So a cut between two racks fences
  neither, and leaves it to replication to drop the followers that it cannot reach.

## What went wrong

- A fresh majority is not enough. When every rack is cut from every other and the cuts heal, two witnesses can meet
  before either hears the third rack, and agree that it is dead. So a witness's clocks stop while it is out of touch
  with a majority. Take that out and `an_isolated_controller_condemns_nobody_even_as_the_cut_heals` fails.
- TCP's round-trip estimator, used as it is, was poisoned by a stalled broker answering its queued pings: we saw a
  bound of 471 ms on a 2 ms network, and a rack that took 904 ms. Now a burst counts once, and one sample moves it little.
- Taking a witness's own stall off its clocks also moved the mark by which it tells an old pong from a new one. It
  ignored good pongs, and overlapping 2 s stalls condemned a broker. They are two fields now.
- Found by reading: a restarted broker's time to register ran while there was no controller to register with, so
  a slow election after a blackout would have ended with everyone fenced.

## Not known

Behind a proxy or load balancer that accepts for the broker, every knock succeeds and only the long wait applies.
A firewall that answers with resets makes a dead process of a live one only if its pongs stop too. Neither was tried.

# Where the time goes now: 0.5.0 and its successor in turn, at full size

## The questions for separate machines

1. On the same 250 machines and in one sitting, how do 0.5.0 and the new build compare at `one-record-rack`: packets for a record, a calm write, the rack's minute, the fence, and the return?
   [The rehearsal](#the-rehearsal) has a dozen brokers. It cannot show cells of 30, a controller that hears 300 brokers, or what a real network of software does once it is no longer full.
2. At 4.5 and 24 million records a second, does the rack get back, and is the fence committed in 3 s? [It did not, and was not](where-the-time-goes.md#more-load-until-it-breaks).

The brokers alone need 160 cores and their packets 380, so the cluster is that of the last run. Ten of its machines first prove the scripts.

## The rehearsal

`lab/scale/fleet/rehearse` plays the same scripts in namespaces, on links that pass only so many packets a second. With its defaults 0.5.0 has 5.1 packets and 102 µs a record and a median of 281 ms, where the real machines gave 4.9, 106 and 281.
Its first switch had one thread, which passed 70,000 packets a second and was the limit before any toll. Medians of over a second showed that.

## The answer

**The calm is better, and the rack's minute is not.** A calm write takes two thirds of 0.5.0's time, for a sixth fewer packets, and the cluster no longer holds elections or demotes brokers of its own accord.
But the minute's p99 was 4.2 and 4.4 s, against 0.5.0's 3.7, because the fence came later. **Every goal of the first question is missed.** One run of [a denser placement](#the-denser-placement) had 1.5 s.

150 virtual machines of 4 cores ran two brokers each, and 100 of 3 cores ran 0.5.0's `shoal bench` for every build, with agents and stock time-outs. The new build is `fb158f279`, with default settings.
The order was new, 0.5.0, denser, new. A second run of 0.5.0 was lost, since one machine was late for its start. Processors differ between these machines, and their hosts took a fifth of the median one's time, and up to 70% of the worst one's.
No write failed in any of the four, and each run's 143 million records were read again and found right.

| | Limit | 0.5.0 | New, twice | Denser | Goal |
|---|--:|--:|--:|--:|--:|
| Packets for a record | 2.8 | 4.64 | 3.86, 3.84 | 3.43 | 2.3 |
| Brokers' CPU for a record, µs | | 104 | 95, 94 | 95 | |
| A bare round trip in the calm: p50; p99, ms | 4 idle | 60; 628 | 41; 547 and 42; 546 | 31; 336 | |
| **A calm write:** p50, ms | 16 idle; 113 as loaded | 387 | 257, 270 | 211 | 129 |
| … p99, s | | 4.2 | 2.9, 3.4 | 1.5 | |
| In the calm: new controllers | 0 | 3 | 0, 0 | 0 | 0 |
| … partitions short of a copy | 0 | 11% | 0.5%, 2.7% | 1.9% | under 1% |
| Brokers demoted in the whole run | | 8 | 0, 0 | 0 | |
| **The rack's minute:** p50, ms | | 391 | 238, 265 | 197 | |
| **… p99, s** | | **3.7** | **4.4, 4.2** | **1.5** | **1.2** |
| … longest, s | | 18.7 | 17.1, 13.8 | 6.5 | |
| Writes of the whole run that waited over 3 s, millions | | 2.3 | 3.5, 3.2 | 0.06 | |

Seconds from the fault, for half of the machines or brokers, for 90%, and for the last:

| | Limit | 0.5.0 | New | New again | Denser | Goal |
|---|--:|--:|--:|--:|--:|--:|
| All three surviving voters have found the rack dark | 0.2 | | 0.79 | 1.32 | 0.86 | |
| A controller is elected | 0.2 | 0.86 | **2.84** | 1.55 | 0.81 | |
| The fence is committed | 0.20 | 2.31 | 3.35 | **2.96** | 1.02 | 1.16 |
| Leaders have moved | 0.21 | 2.40, 2.48, 2.61 | 3.67, 3.73, 3.90 | 3.33, 3.40, 3.74 | 1.05, 1.09, 1.16 | |
| Agents have closed connections | 0.21 | 2.50, 2.60, 2.83 | 3.80, 3.89, 4.08 | 3.36, 3.55, 4.08 | 1.12, 1.19, 1.42 | |
| Writes have resumed | 0.23 | 6.3, 9.1, 15.5 | 7.4, 8.4, 12.1 | 8.8, 12.5, 13.6 | 3.0, 4.4, 5.8 | 2.1 |
| **The return:** registered | 0.01 | 1.6, 3.1, 12.1 | 1.4, 2.3, 3.4 | 1.4, 1.6, 4.7 | 1.0, 1.4, 4.3 | |
| All its copies are in sync | 0.9 | 18.7, over 25 | 13.2, 15.3, 21.1 | 13.0, 22.4, over 25 | 9.6, 14.4, over 25 | 2, 4 |

The limits are [counted as before](where-the-time-goes.md#how-the-limits-were-counted), with this sitting's round trips and its sync of 2.2 ms under load. The packets' is [a request, a reply and the client's ACK](packets-follow-records.md#what-the-packets-are).
The steps of a single write were not traced again. Changes were not run apart at this size. Each has its own gain on one machine: [packets](packets-follow-records.md), [cells](cells.md), [the fence](dark-racks-under-congestion.md), [the return](returning-rack.md), [rests](resting-between-syncs.md) and [helpers](dismissing-helpers.md).

### What the machines did

Cores of the median machine, in the second run of the new build:

| | Shoal's data threads: ran; waited for a core | The tunnel | Taken by the host | Idle for the disk; for others |
|---|--:|--:|--:|--:|
| Brokers', of 4, in the calm | 0.65; 0.59 | 1.41 | 0.76 | 0.06; 0.89 |
| The same with 0.5.0 | 0.74 | 1.53 | 0.59 | 0.06; 0.72 |
| Survivors', in the 4 s after the loss | 0.63; 0.49 | 1.07 | 0.79 | 0.11; 1.15 |
| Survivors', for 14 s of the return | 0.69; 0.82 | 1.53 | 0.60 | 0.04; 0.62 |
| Returning ones' | 0.56; 0.51 | 1.04 | 0.77 | 0.14; 1.05 |
| The load's, of 3, in the calm | Clients: 0.53; 1.40 | 1.43 | 0.58 | 0; 0.41 |

**Why the last were last.** In the first run, the three load machines with most of the long waits had 12% of them. The first of those was also among the three that their hosts robbed most. The last brokers to return were often on the same few machines from run to run.

### Packets by kind

| For a record | 0.5.0 | New | Denser |
|---|--:|--:|--:|
| Producers' requests; their replies | 0.88; 0.78 | 0.91; 0.82 | 0.86; 0.73 |
| Bare ACKs by producers; to them | 0.71; 0.83 | 0.75; 0.77 | 0.58; 0.64 |
| Readers, both ways and with ACKs | 0.37 | 0.31 | 0.25 |
| Between brokers, with ACKs | 1.03 | **0.28** | 0.36 |

Brokers now send each other a quarter of the packets. What is left is 84% producers'.

### The two late fences

- **In the first run the election waited for 2 s** after all the evidence was in. [That was a new bug](bugs/late-heartbeats-put-off-an-election.md), and its fix has not run at this size.
- **In the second the fence's own decision took 1.1 s,** where the other runs took 0.09 to 0.33. Its work is the same each time, so we take it that the thread lacked a core. Nicer data threads do not help against the tunnel's threads, or the host.
- A fence later than 2.8 s costs a second round, since writes that wait for a dead follower are then refused. The first run had 1.5 million such retries, and the denser one 523.

The same code fenced the rack in 1.0, 1.3 and 1.5 s in the three other runs.

### The denser placement

`57a4a374e` gives a broker up to three leaders of a topic, so that 240 of the 400 topics need a third of the connections. The two runs around it agree closely, so its calm is no accident of the hosts: 11% fewer packets halve the p99.
Its failover also had the luck of a quick fence.

**It is not in the product.** In [the controller's model](cells.md#what-it-costs) a hot topic then puts 2.1 to 2.8 times the mean on a broker for up to 48 s, and a broker has up to 55 peers. This scenario's topics are all equally busy, so it shows only the gain.
It wants a run with uneven topics first, and a balancer that gathers the leaders of quiet topics and leaves busy ones spread.

## More load

One run each of the new build. 0.5.0's figures are from [other machines](where-the-time-goes.md#more-load-until-it-breaks).

| Records a second | 4.5 million: before | Now | 24 million: before | Now |
|---|--:|--:|--:|--:|
| The calm: p50, p99 | 0.95, 3.7 s | 1.1, 4.0 s | 6.5, 107 s | 1.8, 78 s |
| The rack's minute: p99, longest | 13, 54 s | 5.1, 34 s | 89 s, failed | 74 s, failed |
| **The fence is committed** | 1.7 s | 1.3 s | 16.8 s | **1.5 s** |
| 90% of the rack is registered again | 12 s | 7.7 s | 8.4 s | 1.9 s |
| **Its brokers that are whole within 25 s** | 0 | **0** | 0 | 0 |
| New controllers, of which the fault explains one | 4 | 1 | 6 | 1 |
| Failed writes | 0 | 0 | 1.67 million | 1.73 million |
| Millions of records checked; violations | 430; 0 | 430; 0 | 2,291; 0 | 2,290; 0 |

The control plane now holds at sixteen times the load: no living broker was fenced. At 4.5 million, 8% of the partitions were still short of a copy 26 s after the return, and only ten of the rack's brokers had all theirs.
At 24 million, 0.09% of the writes ran into their two minutes, leaders resigned 23 times, and brokers were demoted for their disks.

## What stands in the way

| | The measurement | What would follow |
|---|---|---|
| Producers' packets | 3.25 of 3.85. Brokers can remove only their own ACK, 0.77, and only by answering within 40 ms. | Fewer connections: the denser placement, or a longer linger. |
| The machines | The tunnel takes twice the data threads' time, and a bare round trip has a p99 of 550 ms. So a p99 of 300 ms cannot be shown here. | Machines whose kernel serves the network. |
| The fence is one long turn | At least 85 ms for 40,000 partitions, and 1.1 s at the worst | [It is now 40% cheaper](cost-of-a-fence.md). |
| The election needs every surviving voter | The third found the rack dark 0.5 to 0.9 s after the first, in four runs of five. | Let one voter's evidence free the others. Not tried. |
| The return | Half of the partitions are back after about 7 s and 93% after 11, but a broker is whole only with its slowest link. [Windows stayed small](bugs/catching-up-crawls-on-far-links.md). | That has since been mended. |

**Wrong guesses.** The rehearsal promised a quarter to a half of the calm wait, and the machines gave two thirds. Its links all pass the same number of packets, and these machines do not, so their tail is made by the slow ones.
We also expected cells to shorten the wait after the fence. From the agents' closing it was 3.6 and 5.4 s, against 0.5.0's 3.8.

The runs took 477 core-hours. About 60 of those were idle, since a start time had twice passed before the files had reached the machines, and the lost run took 40.

# Running the harder target

**The problem.** The harder target has dense brokers in three zones, and bounds for each kind of failure. No tool ran it. The yardstick had stock clients but no zones or TLS, the fleet had many machines but one
stream and quick time-outs, and nothing had readers in their own zone, a replay or transactions under load. [docs/performance/target.md](figures-before-0.5.0/target.md) has the command and the present figures.

## One path for one machine and for many

A run on one machine makes a network namespace for each machine of a list, and starts in each the very command that real machines get. So the test in CI covers the mode that is dear to try. The faults, gauges and sums are the fleet's,
by subclasses. Each machine harms only itself.

| Choice | What else was tried or weighed |
|---|---|
| Each machine shows when it became ready, and the load begins after the latest | A fixed time for the set-up, as in the fleet. On a busy machine 18 s were too few in two runs of two, and on rented machines a generous one is paid for in every run. |
| One delay line for each host and far zone | The kernel has no netem. One switch for all would put 200 MB a second through one thread. Each line is the rig's switch with a single port. |
| Each row gets a new cluster, unless `+` joins it to the last | One long run needs 30 GB a broker, and retention would leave the last reading nothing to check. |
| Idle connections make up the count | Six brokers give a producer 6 connections, where the target's 60 give it 20. |

## The load

**The first design was all Java, and lost** (`1c34ae18`). At an eightieth, on a 32-core machine that ran nothing else, its three processes kept 20 cores 96% busy, and the brokers' 12 were 51% busy. The median write waited 11.5 s, and the p99 was 96 s.
No write failed, and all 13 million records were read back. There were two causes, which that run cannot tell apart:

- Java's profile is flat: its sender's loop, its metrics and its wake-ups. There was no one thing to mend.
- **The hot partition had one producer, which cannot work.** A stock producer has five requests in flight, each with one batch of 16 KB for a partition. At 15 ms a write that is 5.4 MB a second, whatever the broker does. It now has fifteen.

So `shoal bench` learnt to read in a rack, with several readers and a replay. It runs nine tenths of the load with Java's time-outs, linger and batch size. Java runs the rest and the transactions, and a bound counts as held only if it holds for Java's writes alone as well.

**A second quiet run gave no figure.** The rig opened its idle connections one at a time, about twenty a second on each load machine, and every trial ran into its time limit. The first run's profile had shown
nothing but handshakes 48 s in, and we had not taken the hint. They are now opened 32 at a time.

On a shared machine whose cores were all taken, runs at 1/640 and 1/160 were clean: no failed write, and nothing found, through every row at the smaller size. Their waits say nothing, since a data thread spent 27 of 40 s waiting for a core.

## The question for separate machines

Does the tenth hold its bounds? Its brokers alone have 96 cores, and they sync 1.5 GB a second, where one machine has 32 cores and a disk that has never taken over 1.2. Nor can six brokers stand in for it when one machine fails:
that is a sixth of all writes, and a sixtieth of the whole target's.

The smallest cluster that answers it has 24 brokers of 4 cores. Twelve of 8 would each write up to 250 MB a second, and such a machine's disk took 277. The load gets 36 machines, since each machine's packets pass through one thread, which
[saturated at 74,000 a second](scale.md). Addresses cannot float there, so each load machine runs the proxy.

## The runs on separate machines

24 machines of 4 cores ran brokers, and 36 of 5 the load. Rows were 15 or 20 s long, and nothing failed in them. No write failed in any run that began, and the check found nothing.

| Run | Median, p99 | What it showed |
|---|--:|---|
| 1/10 | | It never began. The proxy's ports, from 19000, lay among these machines' ephemeral ones, and five proxies of 36 could not bind. |
| 1/10 | | Nor did this: the mend gave the new port to HAProxy, and not to the script that writes its file. It had not been tried first. |
| 1/10 | 15.5 s, 44 s | Overloaded, with 214,000 connections. |
| 1/40 | 80 ms, 8.9 s | Hosts took up to 67% of a machine's cores. Light producers had a p99 of 0.3 s. The heavy ones were still working off their warm-up. |
| 1/20 | 273 ms, 17 s | Void: its load had joined the brokers of the run before. Machines now meet only under the same name. |
| 1/10, with fewer look-ups | 11.1 s, 36.5 s | 126,000 connections, and 35 µs a record in place of 44. Its build was also a little newer, and its warm-up longer. |
| 1/10, tuned Kafka | 50.7 s, 91 s | |

**The load made a storm of handshakes.** `shoal bench` began a look-up of metadata every 50 ms, each on a new connection while the last was unanswered. With a time-out of 30 s and slow brokers, TLS handshakes took half a core of each
broker. A look-up now waits a twentieth of the time-out for the one before. We first blamed it for all 150,000 connections beyond the target's. But 24 brokers give every client up to 24, since a reader also keeps one to each leader, and that alone is 110,000.

**The proxy adds to an overload.** 36 proxies ask 4,300 times a second for verdicts. We guessed that each question had a handshake of its own, since checks speak HTTP/1.0. That was wrong: with HTTP/1.1 a proxy opened 72
connections in 5 s, against 75, which are only the checks' own to itself. Yet at the tenth a broker's HTTP thread had 17% of its CPU, half of it in the arithmetic of handshakes. We take it that the time-outs of 100 and 200 ms close connections once round trips are that long.
Checks also failed outright, so that proxies marked a healthy broker down 102 times, 68 of them with clients on it. Longer time-outs would slow every verdict that first goes to a dead broker. The cutting has [since been mended](bugs/overloaded-proxy.md), and the handshakes have not.

**Where the cores went at the tenth.** A broker took 1.3 to 1.7 cores, and its data thread under half of one. The tunnel and the virtual machine's own transport took about as much again. The median round trip between the farthest zones rose from 3 to 15 ms.
A write makes three, and a stock producer of `bulk` or `hot` cannot keep its rate once a write takes about 80 ms. From there its queue only grows, which is why waits jump from tens of milliseconds to tens of seconds with no machine quite full.
Brokers also refused some writes for their disks' backlog in the first of those runs. So the run shows the machines' limit, and not Shoal's.

We then kept the 12 brokers' and 12 load machines from which hosts had taken least, and ran every row at an eightieth. The choice did not last: one of them lost 62% of its cores in the next run. In the first such run a load machine disappeared, with its
share's results and the watch on the leaders, so it was run once more. `34771c17` publishes both.

In the second run 136 leaders moved in the row of the stall, and we first put that down to the stall. The events show otherwise: broker 9 was stalled, and broker 3 was demoted, while its host took 52 to 67% of its cores.
Blaming the host was a second wrong guess: [two short spells had been counted as one long one](bugs/two-spells-demote.md).
The replay's p99 of 1.1 s was one `bulk` producer, which fell 4 s behind and caught up again. We did not find out whether the replay or a host caused that.

Kafka then had three rows on those machines. Its `bulk` producers got 11,000 of their 16,000 records a second through, with a light producer's median at only 44 ms. We take it that this is because Kafka serves one request of a connection at a time. Larger
batches would probably mend that, and were not tried, since the target has stock clients.

**Seen and not followed up.** When the first run's writes had ended, balancing took the last reading for load, and moved about 150 copies in the next 80 s.

## On one quiet machine

It has 32 cores, and one disk that all brokers share. Each line is one run of six brokers from just before `0eb60149`, with rows of 10 or 16 s. No write failed, and the check found nothing. A short beat is `gather.max.us=300`, never stretched.

| Nothing fails | Cores a broker | Median, p99, p99.9, ms | Busiest broker's cores | A sync: median, p99, ms | Most taken by the host |
|---|--:|--:|--:|--:|--:|
| 1/80 | 2 | 67, 182, 347 | 61% | 2.6, 14 | 29% |
| 1/80, a short beat | 2 | 28, 60, 73 | 70% | 1.5, 6.8 | 10% |
| The same, with data in memory | 2 | 16, 32, 46 | 82% | | 0 |
| 1/160 | 1 | 21, 36, 51 | 84% | 0.9, 7.8 | 0 |
| 1/160, a short beat | 1 | 20, 32, 40 | 90% | 0.9, 6.0 | 0 |
| 1/320, no beat, four times the cores | 2 | 16, 24, 26 | 42% | 1.0, 5.4 | 0 |

So an eightieth is carried, but its calm p99 is already past the bound of a zone's loss. We went on with 1/160. The last line is about the least that this rig can show.

**What a host takes is partly first touches of memory.** In the first line, copying into the page cache was the profile's top entry, and the host took less with each run. Later runs first fill and free the machine's memory.
That also means that the first two lines cannot tell what the stretched beat costs.

| Followed up | Found | Done |
|---|---|---|
| A replay's p99 jumped to 116 and 149 ms, 10 s apart | That is when the rig drops the page cache, which it did on the broker's only core. So did its gauges, which start `nft` each second. | The rig keeps to the load's cores. |
| After a zone's loss a few of `shoal bench`'s writes waited 2 s, and none of Java's | It bootstrapped at the fixed addresses, where a look-up waits 1.5 s for a dead machine. | It bootstraps as Java does. |
| An upgrade's p99.9 was 376 ms | Six restarts in 16 s leave no time to hand leaders back, so the last broker led twice its share. A restarted broker also got a hundred handshakes at once, of up to 240 ms. Waits of up to 0.8 s from a stop until the restart were not traced. | Nothing. With 6 s between restarts, at 1/320, it was 79 ms. |
| A starved broker held its writers for 13 s | [A bug](bugs/demoted-broker-holds-its-clients.md). | Fixed. |
| A zone's return holds up a fifth to a half of one second's writes | No one thing. Survivors' cores go from 60% to 90%, by reads, transfers and the control thread. Recovery's writes also take every broker's syncs to 20 or 29 ms, since they share the disk. | Nothing. With nine brokers at 3/320, on a shared machine, heavy producers fell 3.9 s behind there. |
| The profile | It is flat. Sending is a fifth, copies are 7%, and no function of ours has 1.5%. | Nothing. |

**The order and the beat of a turn are not the bottleneck,** which was our main guess. `01312e75` changes them every 2 s in one cluster. Each has three such slots at 1/200, with one core a broker, on a shared machine.

| | Median, ms | The median second's p99 | Brokers' cores used |
|---|--:|--:|--:|
| As built | 24.3 | 39 | 2.7 |
| The beat is never stretched | 24.6 | 40 | 2.8 |
| A beat of 0.5 ms | 24.3 | 39 | 3.0 |
| Syncs are always handed over | 23.9 | 37 | 3.0 |
| That, with 0.5 ms | 21.2 | 35 | 3.7 |
| That, with no beat; a stall of the machine fell here | 22.0 | 67 | 4.2 |
| A turn also writes its sockets before its sync | 24.6 | 41 | 2.9 |

Three milliseconds for a third more CPU would change no verdict, so nothing was changed.

## A second question for separate machines

One machine is now clean, and leaves two things open. Six brokers make one machine's silence a sixth of all writes for 3 s, which is over 1% of a minute whatever the brokers do. And their one disk lets each recovery delay every sync.
Do the bounds hold with 24 brokers that have their own disks? And is the tenth carried, once memory has been touched beforehand and proxies cut nobody off? The cluster is the same as before, for the same reasons.

**The answer to both is no.** [The guide](figures-before-0.5.0/target.md#on-separate-machines) has all six runs, which took 115 core-hours.

- The tenth's median fell from 11 s to 0.5 and 1.2 s, and it is still an overload. The build, the machines and the touched memory all differ, so no one of them has the credit. Hosts still took up to 57%, so first touches were not the whole of that.
- **No proxy cut a healthy broker,** against 68 times before. At a fortieth all 36 marked exactly the nine fenced brokers down. In one run of the tenth a proxy heard 14 verdicts, which we take for the rig's killing of the brokers at its end.
- **"The machines' limit, and not Shoal's" was too kind.** Brokers lagged by just over 500 ms again and again, as one does that withholds credit for its backlog. In one run 44,804 batches were refused for it. Yet the disks took 110 MB a second, and were busy for
  a third of the time. On eight brokers that we sampled, the one thread that writes segments was running or runnable in a third to three quarters of the samples, and seldom in a sync. At a twentieth it took at most a tenth of a core. We did not
  find out whether it works or waits for a core. That thread, with 1,500 logs and 16 MB to gather them in, is where to look next.
- Kafka's tenth took so long to drain that we ended the cluster before its brokers' machines had written their gauges.

## The three published runs on one machine

[The table](#three-runs-at-1160-of-b73894b9) is below. No run was left out. They show three things that were not mended:

- **A zone's return costs about as much as its loss.** The loss holds up about a third of one second's writes for over 60 ms. Catching up then holds up 10 to 30% of the heavy producers' writes for four seconds, and a minute's p99 allows 0.6 s in all. Without the second the bound would hold.
  A sender always gives its followers twice what they miss, whatever its writers suffer. A lower floor would trade time without a third copy for that, and was not tried.
- **A stalled controller costs the stall's p99:** 554 ms twice, against 30 when the same broker was not the controller.
- After the disk's three pauses in the third run, the median stayed at 28 ms for the whole replay, against 21 and 22 in the other runs, with less CPU. That looks like [the stretched beat](gathering-under-congestion.md) keeping itself up. We did not confirm it.

## What the bounds leave

A stock producer lingers for 5 ms. Its request crosses zones, which takes up to 3 ms, and so does each of [two rounds](one-round.md). That is 14 ms before any sync or turn of a broker, and the calm bound is 15. So by arithmetic Shoal cannot hold
that p99 with a stock linger on any machines. With idle cores, no beat and syncs of 1 ms it was 24 ms, which also rules out the replay's 20. We have not measured it with a shorter one: `--change streams.linger_ms=1` would.

## The test

`harder-target` in CI runs an upgrade, a replay, a replacement and a zone's loss at 1/20,000. It passed 12 runs of 12, four at a time, in about 55 s each on a busy machine. We have seen it fail for a missing share and for an upgrade that did not finish.
We planted no bug for the Java load's new checks, of aborted records and of each reader's order.

## Three runs at 1/160, of `b73894b9`

Six brokers had one core each and floating addresses, on a 32-core virtual machine that ran nothing else. They shared its one disk, whose syncs took about 1 ms. The farthest round trip was 3.6 ms, with a p99 of 5 to 7.
The rows followed each other on one cluster, and 16 million records were checked in each run. Each cell has the p99, the p99.9 and the longest wait. A bound is held only if all runs held it.

| | Seconds | Bounds | First run | Second | Third | Held |
|---|--:|--:|--:|--:|--:|---|
| Every broker is upgraded from 0.2.0 | 45 | 30 ms, 200 ms, 1 s | 44, 65, 213 ms | 43, 75, 242 ms | 46, 71, 240 ms | The p99.9 and the longest |
| An empty machine replaces one | 20 | 30 ms, 200 ms, 1 s | 64, 113, 281 ms | 54, 93, 323 ms | 46, 80, 235 ms | The p99.9 and the longest |
| Nothing fails | 20 | 15, 40, 200 ms | 30, 44, 93 ms | 27, 31, 75 ms | 178, 213, 242 ms | None |
| Old data is replayed at twice the write rate | 20 | 20, 60, 250 ms | 64, 101, 152 ms | 38, 67, 124 ms | 51, 69, 92 ms | The longest |
| A broker stalls for 2 s | 60 | 100 ms, 3 s, 3.5 s | 554 ms, 1.8 s, 2.2 s | 30 ms, 1.8 s, 2.1 s | 554 ms, 1.8 s, 2.1 s | The p99.9 and the longest |
| A machine falls silent for 10 s | 25 | 100 ms, 3 s, 3.5 s | 2.0, 3.1, 3.4 s | 2.0, 3.2, 3.4 s | 1.9, 3.2, 3.4 s | The longest |
| The controller's zone loses power for 24 s | 60 | 60 ms, 1 s, 1.5 s | 66, 314, 543 ms | 124, 482, 746 ms | 93, 368, 599 ms | The p99.9 and the longest |

The bounds are for a minute, so a fault weighs more in a shorter row. One silent broker of six would miss the p99 in a whole minute too.
In the first and third runs the stalled broker was the controller, which holds writes for a second. In the third run's calm, syncs paused for up to 79 ms.
The upgrade closed the idle connections, so the later rows had only 2,000 to 2,500.

| The worst of the three runs | Median | Java's p99 alone | Readers' p99 | Leaders moved | Partitions short of a copy | All in sync after | Busiest broker's core |
|---|--:|--:|--:|--:|--:|--:|--:|
| `upgrade` | 23 ms | 48 ms | 45 ms | 1,606 | 9% | 32 s from its start | 84% |
| `replace` | 22 ms | 65 ms | 58 ms | 296 | 10% | 7 s | 84% |
| `calm` | 22 ms | 176 ms | 152 ms | 0 | 0 | | 81% |
| `replay` | 28 ms | 62 ms | 57 ms | 0 | 0 | | 84% |
| `stall` | 20 ms | 599 ms | 739 ms | 0 | 3% | 3 s | 75% |
| `silent` | 21 ms | 56 ms | 2.6 s | 294 | 19% | 4 s | 79% |
| `zone` | 20 ms | 80 ms | 142 ms | 552 | 37% | 5 s | 81% |

When nothing fails, each byte that is written crosses between zones 3.0 times. Three copies need 2.7, and readers of leaders would make it 4.7.

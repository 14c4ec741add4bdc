# What a failover's time goes on

## The problem

At cfeff3c a rack's new leaders took 0.78 s among 300 brokers on one machine, and 2 to 4.4 s among 1,000. The goals were 0.3 and 2 s. Neither is met. The work for each broker is now
small, but the failovers on one machine are no quicker for it. [The manual](figures-before-0.5.0/scale.md) has the last run of each kind.

## The parts, and the floor

`lab/yardstick/timeline.py` reads them from the logs. Nine brokers at full load had an election at 126 ms, a verdict at 221 ms, a commit at 224 ms, and their new roles at 227 ms in the median.
So the floor is the silence of 200 ms, up to one beat of 20 ms until the first unanswered ping, and a few round trips. That leaves 75 ms of the 0.3 s. The yardstick polls every 50 ms, and in
the other 25 ms its 20 cores give each of 200 survivors 2.5 ms. Applying the entry alone took 3.9 ms.

## Two bytes for a partition

[An earlier entry](scale.md#the-kernels-share-was-fresh-memory) wanted a record that says only what differs, and lacked cluster versions for it. `PartitionsEdited` (`b45ed0e6`) has two bytes for each partition of a run.
The controller applies each edit to the old state, and records the partition in full unless that gives just the new one.

| Where an edit goes | |
|---|---|
| Into the page's bytes | Not built. It would still read and write 22 bytes a partition, in fresh memory. |
| Nowhere: the record names the dead, and each broker works out the leaders | Not built. Every broker would decode every partition, and the rule of election would be frozen with the format. |
| **Beside the bytes, which old and new images share** | Chosen. Edits add up in four bytes a partition, and a page is encoded again after 255. |

A page also remembers which of its partitions this broker holds, and decodes up to three singly before it decodes all 32.

| In a failover, one run each | Before | After |
|---|--:|--:|
| 99 brokers, 40,000 partitions: a broker receives; the controller sends | 737 KB; 7,406 KB | 88 KB; 572 KB |
| The same: the median broker's peak memory | 14 MB | 11 MB |
| 1,000 brokers: a broker receives (before: [older runs](scale-runs.md#one-machine)) | 3,600 KB | 250 KB |
| The same: control threads' core-seconds while the rack is dark | 51 to 82 | 39 |

The times at 99 brokers, 2.31 and 0.64 s, are from a machine with a load average of 100 to 200, and say nothing.

The controller's sweep took about 15 ms of CPU for 40,000 partitions. It now applies its edits to the draft in one go, and a controller that finds a rack quiet decodes the partitions while it waits (`6e821417`).
From verdict to commit then took 15 and 18 ms, with the voters' sync. We did not measure either change alone.

## Every run on a quiet machine

| Build | Workload | p99, longest | Verdict, commit, ms | New leaders | Whole again | Cores waited for the host |
|---|---|--:|--:|--:|--:|--:|
| `8b321dbb` | `crowd` | 769 ms, 4.2 s | 299, 448 | **1.31 s** | 5.5 s | 330 s |
| `5c9b4b6f` | `crowd` | 516 ms, 2.3 s | 424, 594 | **1.69 s** | 3.5 s | 123 s |
| `8b321dbb` | `thousand` | We ended it after 170 s, and have no figure | | | | 96 s |
| `5c9b4b6f` | `thousand` | 2.8 s, 4.6 s | 598, 1,023 | **2.18 s** | 14.8 s | 4 s |
| `8b321dbb` | `dense` | **147 ms**, 679 ms | 219, 234 | 0.32 s | 25.5 s | 4 s |
| `5c9b4b6f` | `dense` | **109 ms**, 928 ms | 230, 248 | 0.36 s | 8.5 s | 1 s |
| `8b321dbb` | `rack-loss-stock` | **50 ms, 564 ms** | 221, 224 | 0.26 s | 3.2 s | 58 s |
| `8b321dbb` | `rolling` | 42 ms, 206 ms | | 0.01 to 0.06 s | 0.6 to 1.2 s | 72 s |

None took turns with cfeff3c, and `machine-loss` was not run.

## The crowd: a wrong guess

We took the entry's size for the limit, and it was not. With the small entry a broker's turn takes 2 ms in the median, and yet the last has its roles 355 ms after the commit. The brokers use 6.3 ms of CPU for each message, which is 13 cores,
where c366795 used 2.9 ms. A profile at a third of the size is flat: the kernel's waking and switching lead it, and no function of ours has 3% of the data thread. Each write wakes three cold processes for two rounds.
So we believe that the failover queues for cores behind the ordinary load, and behind the end of 100 processes. We do not know why the polling client saw the new leaders 0.7 s after the last broker had them.

Not tried: a higher priority for the control thread. It needs a privilege, and is the next thing to measure.

## Dense brokers

In the first run of `dense`, each second after the rack's return had a p99 of 100 to 260 ms, and the copies were not whole for 25 s. A profile of a smaller load found two causes on the data threads:

- A leader reviewed every partition whose follower was catching up, 40 times a second. That is 10,000 partitions, and it was about a third of the thread's samples. Such a follower cannot join until it has been sent the whole log, so
  the sending of the last piece now asks for the review (`4a8036fa`).
- A tenth of the samples were, as far as we could tell, the search for the broker's partners, which passed over all 20,000 roles for every entry. It is now left out when no replica and no broker has changed (`75c00ad1`).

Together they took the return from 25.5 to 8.5 s, of which 3 s were a quicker restart that they do not explain. Its seconds now have a p99 of 40 to 106 ms. Half of the slowest 1% are now due in the second of the loss.
The others fall in two stretches with a p99 of 110 to 180 ms, one of them before the fault. We suspect checkpoints, which sync thousands of files on the one disk that all six share, and have not shown it.

## What the slowest 1% wait for

`yardstick run --by-second` shows it. In `rack-loss-stock`:

| Share of the slowest 1% | Due in | |
|--:|---|---|
| 41% | The second of the loss | Every write waits for the fence, and 0.23 s is 0.4% of a minute. |
| 45% | The second in which the three brokers restart | They registered only at its end, so this is not catching up, nor leaders going back. |
| 9% | The second but one after that | Catching up. |

The two worst moments of `rolling` also came while a broker was starting, and held the writes of all nine leaders alike, for 120 and 175 ms. A start replays up to 256 MB of WAL and writes it to segments at full speed. Here all brokers share one disk,
so we take that for the cause. On separate disks it would harm nobody, and pacing it would make every restart longer, so we left it.

The goal for the p99, 0.4 times cfeff3c's, is 14 to 25 ms. A calm second's is 17 to 23 ms, with the load's own cores 88% busy. No change to failover can reach that.

**Tried, and taken back** (`a48f3448`): a rack's addresses took turns to tickle, over 30 ms. [We had guessed](slowest-waits.md#a-racks-loss) that the Java client backs off when it loses two connections at once. The longest wait was 564 ms, against
426 to 563 ms before. In that run two of the three turns fell within 2 ms of each other, but with 19 ms between the first two, on a busy machine, it was 699 ms. With only two producers, four runs had 379 to 479 ms.
So nothing shows a gain. All runs in the table above had the turns.

## The question for separate machines

Do 300 brokers with 40,000 partitions, taking 1.5 million one-record writes a second from 4,000 producers, lose a rack with no failed write and a p99 of at most 300 ms?
One machine cannot answer it: the brokers alone need about 80 cores at that rate. The last try failed on its load machines, whose packets each pass through one thread, at
74,000 a second. So the smallest cluster that may do has twice as many load machines (100), and two brokers on each of 150, since the survivors of a rack take half as much again.

## The answer

No write failed, and the p99 was 2.7 s. At 600,000 a second it was 630 ms, and at 300,000 it was 245 ms. The build was `4a8036fa`, and the manual has the table. The 900 cores were held for 395 core-hours.

- **Twice the machines gave a worse network.** Its median round trip was 36 ms, where 150 machines had had 23 ms. The hosts took 8% of the median machine's CPU and 59% of the worst one's, against 0 and 14% then.
- **A message cost the brokers 82 µs, against 51 µs then.** Other hosts and two brokers a machine may explain that, or the code may. We did not run the old build beside it.
- **A lighter load saves little.** A fifth of the writes still made 44% of the packets and 58% of the brokers' CPU, since fewer share a frame or a fetch.
- **Measured from outside,** tunnels included, the median machine used 79% of its cores at 300,000 and 82% at 600,000, and the busiest 96 and 100%. At the full rate we read that too late.
- **The rack's wait stretches with the round trip,** so the verdict came after 290, 550 and 775 ms. No living broker was fenced. At the full rate the controller changed once more, 12 s after the loss.
- **A first run was lost,** with a quarter of those core-hours. The starting time that we gave it had passed when the command arrived, so the brokers ended at once.

The runs had none of `one-record`'s other faults, so they do not show that the 1,060 failed writes of the last try are mended.

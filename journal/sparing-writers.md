# Writers feel the depth of old data at the device, and hardly its rate

[Syncs first](syncs-first.md) has since timed the depth that follows the syncs, and replaced it.

**The problem.** During a replay or a rebuild, live writers' p99 was to stay within 1.5 times its usual value. On a quiet 32-core machine, `82a51f1c` gave 2.6 and 4.1 times for a cold replay (Java, librdkafka),
3.1 for a rebuild across zones at only 183 MB a second, and 1.8 for a drain. Those are single runs. Three brokers share one disk in all figures here.

## The roofline

`lab/yardstick/backlogs/beside_syncs.c` times three small synced writers beside bulk work, without any broker. Each row is one run of 1.2 s, and writes go past the page cache.

| Beside the syncs | MB a second | CPU seconds a GB | A sync's median, in ms | Its p99 |
|---|--:|--:|--:|--:|
| Nothing | | | 0.24 | 0.45 |
| 12 reads of 1 MB, as three brokers had | 2,570 | 0.83 | 7.2 | **76** |
| 3 of 1 MB | 2,072 | 0.63 | 1.8 | 13 |
| 3 of 256 KB | 1,742 | 0.76 | 0.53 | 1.3 |
| 3 of 64 KB | 1,037 | 1.12 | 0.35 | 0.77 |
| 1 of 256 KB | 894 | 0.80 | 0.28 | 0.65 |
| 3 of 256 KB, past the page cache | 2,980 | 0.23 | 0.49 | 1.2 |
| 8 writes of 1 MB | 2,467 | 0.06 | 1,203 | **1,204** |
| 2 of 256 KB | 1,870 | 0.34 | 0.52 | 1.2 |
| 1 of 1 MB, with pauses | 173 | | 0.32 | 1.3 |

A sixteenth of the depth keeps two thirds of the rate, and a tenth of the rate at a depth of 1 MB buys nothing. We had been limiting the rate.
It also shows that **the two goals for a rebuild exclude each other on this disk**: at 80% of its rate a sync takes about twice as long, whatever the broker does.

## What was built

- **Turns** (`disk/src/turns.rs`). While the write-ahead log takes records, every scan and every write of old data goes to the device in small parts, of which only so many bytes are under way.
  That covers consumers, transfers, compaction, repairs, uploads and the scrub. It lies in the real disk and not in the store, since one batch may be larger than the whole depth, and a part takes less time than a message to the data thread.
- **A depth that follows the syncs** (`disk/src/depth.rs`). It settles where the median sync behind old data takes 1.3 times as long as one without, and has two floors, for disks that seek and for large syncs.
- **The pace of catching up goes by the mean wait** of each 100 ms. It went by the longest, which varies by more than its tolerance of 1.3 with nothing beside it, so noise alone held the rate down.

## Each step

`0ecf3204` switches between the variants while its brokers run, so they took turns in one cluster. Its depth is a fixed 512 KB.

| Java replays 800 MB of 100 partitions, three runs each | MB a second beside writers | Their p99 in ms; usually 3.9 | CPU seconds a GB, alone |
|---|--:|--:|--:|
| Before | 602, 587, 724 | 47, 13, 12 | 3.5, 1.7, 1.4 |
| Turns | 594, 674, 688 | 8.0, 6.4, 7.5 | 1.8, 1.5, 1.3 |
| Turns, and reads past the page cache | 637, 584, 733 | 7.6, 8.2, 7.3 | 1.2, 1.0, 0.9 |

The first run of all also paid for memory that the virtual machine had never touched.

| A rebuild with turns, one run each | One-record batches on loopback: MB a second | p99; usually 2.8 | Large batches at 2 ms | p99; usually 12.7 |
|---|--:|--:|--:|--:|
| Paced by the longest wait | 196 | 6.8 | 167 | 27 |
| That with a short queue | 172 | 4.5 | 407 | 16 |
| A short queue, and a fixed 200 MB a second from each sender | | | 334 | 13 |
| The same with 400 | | | 519 | 15 |
| A short queue, and no pace | 745 | 7.6 | 601 | 18 |
| That with a depth of 256 KB | 549 | 6.6 | 516 | 15 |
| No pace | | | 700 | 21 |
| No turns, and paced by the longest wait | 114 | 3.0 | | |
| No turns, and a fixed 400 | | | 643 | 18 |

So turns did not show a gain for a rebuild, and at 2 ms a fixed rate beat the old pace in both respects. The depth that follows the syncs and the mean came after these runs, and **have not been timed on a quiet machine**. On a busy one, together and in turn with the build before them,
they took a rebuild on loopback from 145, 188 and 166 MB a second to 122, 120 and 86, and writers' p99 from 3.3, 3.0 and 2.1 times its usual value to 2.4, 2.0 and 2.0. A replay's waits were lost in the noise there.

## What lost

All three are in `0ecf3204`.

| Option | Why it is out |
|---|---|
| Reading shared files past the page cache | It halves the readers' threads' time, and about meets the goal of half of Kafka's CPU. But each group that is more than 16 MB from another would then read the device again. At a cloud disk's 250 MB a second the gain is a tenth of a core, and the loss up to two thirds of the rate for three groups. That loss is reasoned, not measured. Caching only on a second miss would keep most of both. |
| A short queue: rounds of 256 KB, and windows that shrink once answers take half as long again as the quickest | The gains are within what single runs vary by, although the last second of `away` waited 264 ms and not 446. Under heavy writes every answer would count as late, and a follower would get one round for each sync. |
| A fixed depth | 512 KB is too much for a sync of 0.24 ms. And behind frames of 8 MB, old data would get a sixteenth of what writers get, so that nobody could catch up. |

## Where a replay's CPU goes

In seconds a GB, from the third run with turns: 0.73 in the readers' threads, 0.29 in sockets, 0.15 in the data thread, and 0.13 in the control thread, which does no work for a replay.
In a profile, `pread` is 37% of all, of which a fifth is the copy and the rest is the page cache's bookkeeping and waking. Zeroing is 3%, the checksum 2%, and taking the blocks' headers out 1%.
So only the page cache is worth removing.

## Wrong guesses, and faults of the rig

- **The longest wait of 0.5 s among 16 consumers was the last one's own long poll,** at the end of the log. It got a tenth of the others' rate. The row now leaves 80 MB unread.
- **That row's disk had not been slow** since the rigs were joined: it served 2,965 MB a second. The library was preloaded after the brokers' environments had been copied.
- **We took the rig's one switch for the limit of a rebuild at 2 ms,** since it needs 1.3 CPU seconds a GB. With one for each pair of brokers the rate stayed at 690 to 800 MB a second, and no thread was saturated.
  On a busy machine, `ss` shows the senders' buffers full and round trips of 4 to 12 ms, so the queue still stands on the emulated wire. We did not get further.
- **One write in a rebuild often waits just over 100 ms,** when leaders return after 3 s. In one of four such moves Java's log shows a later batch that reached the new leader before a retried one, was refused, and backed off. We infer that this is it.

## Every row

Each row ran at one size then. [The whole table](backlog-table.md) has replaced those figures.

| Build | Machine | Rows |
|---|---|---|
| `08f3fe52`, `584ded63` | quiet | Kafka's reads and `behind-20`; `alone` |
| `82a51f1c`, before turns | quiet | `behind` and `behind-far` at 400 MB, librdkafka's `replay-100` at 2 GB, and one `drain` |
| `0ecf3204`, with a fixed depth | quiet | Java's `replay-100`, `alone-zones`, the rebuilds beside writers, one `drain` and one `away` |
| `96b889a7`, with all of the above | busy, at load averages of 75 to 150 | All others |

- **`behind` cannot meet its goal** with a stock client while [the barrier](read-barrier.md) keeps its promise. librdkafka takes 1.6 ms for a megabyte from Kafka, and 3.6 from us, which is that plus the round trip.
  We weighed sending all but a response's last byte before the barrier has passed. It would save about 0.4 ms, and put deleted records on the wire.
- **In the two slow runs of `away`, no live write was acknowledged in the 3 s before the follower left.** The brokers logged no warning, and we did not trace it. That row sets its delay on connections that are already open,
  which [has stalled writers before](catching-up.md#what-is-missed). The new pace is not ruled out as a cause of the slow return.
- In the slow run of `leaders`, all three brokers were demoted for a slow disk or data thread. Writers' p99 was 17 s, and 1.3 s before the restart.
- `compact-mixed`, with a million keys, took 2.2 to 2.6 s against Kafka's 3.4 to 5.2, which misses half. `owed` kept a reader waiting for 0.06 to 0.4 s.
- `lines` took 2.7, 1.9 and 2.1 s against kcat's 2.8, 1.8 and 1.7, and with keys 1.8 to 1.9 against 2.9 to 3.7.

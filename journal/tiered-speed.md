# Many readers of a store, and writers beside its backlog

**The problem.** [Two attempts](tiered-storage.md#speed) had left two misses without a cause. Twelve consumers got 33 to 45% of the store's rate, and uploading a minute's backlog tripled writers' p99.

## Readers

**The roofline.** A replay of 4.8 GB cost these seconds of a core: 10 in versitygw, 7 in the relay that adds the delay, 4 in kcat, and 7.5 in the brokers. The bare clients take about 4 in place of the last two.
So where all share one machine and fill it, consumers can get about three quarters of the bare rate. The measurement now also gives the store eight cores of its own, as a real one has its own machines.

These figures are from a busy machine, with two runs each.

| Finding | Change | What it gained by itself |
|---|---|---|
| With the store nearly idle, consumers that shared blocks still got only 2.1 GB/s. A fetch of 1 MB took 4 ms with 12 of them and 12 ms with 48, and no data thread was over half busy. Each fetch waits for [the barrier](read-barrier.md), and the broker that must answer is writing its own replies. | Three large replies in one turn bring an I/O thread. | 12 consumers: 2,549 and 2,944 MB/s, for 2,121 and 2,147. With 48: 1,308 and 4,095, for 2,170 and 2,285. The machine ran out of memory during the slow one. |
| A body comes in small pieces, and each woke a second thread. | It is gathered beside its connection. | 3.2 s of a core for 4.5. The rate stayed within the noise. |
| A reader that had left kept its share and its blocks for 10 s. | Both end with its connection. | Not timed alone. |
| Readers shared half of the cache, and grew into it slowly. | They share three quarters, and grow by four times what they have had. | Nothing beyond the noise, even with eight times. |
| kcat waits 0.5 s in about half of its starts at `beginning`, in a run of 2 s. | The measurement names the offset. | It is no gain of the brokers. |

We first blamed the window, then the size of a fetch. Fetches of 8 MB gave 1,598 MB/s for 1,584.

## Writers

- **It is not the trimming.** Beside the removal of 1,500 files of 400 KB in a second, the p99 of syncs was 6 to 7 ms, and 5 to 12 without.
- **It is not only the disk.** With all data in memory, the p99 of the first three seconds of uploading was 45, 81 and 52 ms, for about 30. The data threads went from 1.3 to 1.7 cores, and the store took more than the brokers added.

So uploads now obey [the pace of catching up](sparing-writers.md), in a copy of their own. With one for both, a rebuild would starve them until a disk was full.

## On a quiet machine, at `3659c709`

That build has the changes above, and gives uploads the very factors of catching up. Three rounds each:

| | Store alone, MB/s | 12 consumers | 48 consumers |
|---|---|---|---|
| The store has 8 cores | 2,938, 3,163, 2,923 | 2,650, 2,331, 2,215 | 2,026, 1,949, 1,772 |
| All share 32 | 5,041, 4,993, 4,862 | 1,916, 2,831, 2,551 | 2,319, 2,074, 1,881 |

| Writers' p99 in ms; 15 before tiering | Well | Store away | First 6 s back | Next 14 s | Replay |
|---|---|---|---|---|---|
| All share 32 cores | 16, 16, 16 | 24, 15, 14 | 80, 32, 42 | 20, 21, 44 | 24, 26, 67 |

The host took 131 s of processor time away during the writers' run. Replacing a broker with 8 GB kept did not end within the 90 s that we gave it with its filling, while the host took 157 s. Four more changes followed:

- That pace settles where two intervals in five are too slow, and a p99 sees one in a hundred. Uploads now begin at their least rate and rise by 2% an interval, not 25%. The least is 16 MiB a second and 1.25 times what is written, not twice.
- A consumer that its quota held to 48 MB/s made the brokers read 111, since it was read ahead of by all that it had ever had. That now fades within half a second.
- The writers' measurement gives the store its own cores too.
- Consumers are timed until their last 4 KB of output. On the busy machine some had exited a second after the others, although no fetch had taken over 0.6 s.

## With those, at `11325419`

[The last section](#the-figures-of-030) has the figures. The machine was less quiet: its host took 238 s away from the writers' run and 119 s from the readers', and the build took 283 s for 126.
The old build did not take turns with the new, and the four changes were only timed together. So we cannot say how much is the brokers' gain, and how much is the store's own cores.

- **A replay no longer shows in writers' p99:** 16 to 22 ms, for 24 to 67.
- **The backlog is still missed.** Its first 6 s had 18, 51 and 196 ms, and the last is worse than any run without a pace. In both sittings the third round was the bad one, with a higher median too.
  That may be the host. But the first scrub also begins 300 s after a start, which is about then. We tested neither.
- **Many readers are still missed.** The store alone gave 2,549, 2,203 and 2,964 MB/s on its own cores, and 4,873, 3,092 and 5,283 on all. Three brokers passed on 1.2 to 2.7 GB/s, however fast the store was.
  **The guess about kcat's exit was wrong, or not all:** 48 consumers still get less than 12. Brokers read 4 to 14% more than they served there, partly beyond each consumer's end. We would next count how often a reader finds no room to be read ahead of.

The other rows ran at `c613ae2b`, which has the same `tier`, on a machine at a load of 70 to 160. Replacing a broker with 8 GB kept took 112 s there with both fillings, so the 90 s above were probably too few.
Of 120,000 partitions, a third pair had its data on the shared disk. The local cluster took 27 s to start, and the tiered one had not finished when its 200 s were up. One more local run had 1.8 s, 193 ms and 148 MiB.

## The figures of 0.3.0

Three brokers, their clients and versitygw ran on a virtual machine of 32 cores, with 30 ms added to each request. It ran nothing else, but its host took some of its time. Each row has three rounds on one cluster.
To repeat them: `cargo test --release --test processes tiered_speed -- --ignored --nocapture --test-threads 1`.

| Replays | MB/s | Of what the store alone gave | Goal |
|---|---|---|---|
| One partition: kcat, with a large queue | 830, 777, 616 | | 100 |
| One partition: Java | 497, 465, 315 | | 100 |
| 12 consumers, and a store with 8 cores of its own | 2,425, 1,966, 1,494 | 95, 89, 50% | 80%: **missed in one** |
| 48 consumers, and the same | 1,893, 1,531, 1,326 | 74, 69, 45% | **Missed** |
| 12 consumers, and a store that shares all cores | 1,772, 1,681, 2,734 | 36, 54, 52% | **Missed** |
| 48 consumers, and the same | 2,345, 1,229, 2,012 | 48, 40, 38% | **Missed** |

| Writers at 100,000 records a second; the store has its own cores | p99 in ms | Goal |
|---|---|---|
| All is well | 17, 21, 17 | |
| The store is away for a minute | 17, 13, 18 | 1.3 times |
| A replay at twice the write rate | 16, 17, 22 | 1.3 times |
| That minute's backlog is uploaded: the first 6 s | 18, **51, 196** | **Missed in two** |
| The next 30 s, by when it has gone | 21, 17, **140** | **Missed in one** |

These are from a busy machine, with no delay, and the first two with all data in memory:

| | Result | Goal |
|---|---|---|
| Replacing a broker, with 80 MB and with 8 GB kept | 263, 179 and 299 ms; and 426, 370 and 386 ms | 1.5 times; the medians give 1.47 |
| 120,000 partitions on twelve brokers, local and then tiered, in two pairs | Start: 2.2 and 1.2 s; 2.1 and 1.4 s. Failover: 281 and 284 ms; 313 and **371 ms**. Memory: 211 and 192 MiB a broker; 217 and 195. | The same, and twice the memory |
| Uploads at 1.5 million records a second in 40,000 partitions, in one run | 14 a second | 30 |

The last two rows are synthetic. Each of the 120,000 partitions had a few records in one object, in a folder. With 650 TB the metadata would be a few bytes longer for each, and brokers hold nothing else of their objects.
The uploads were counted with a hundredth of the partitions, the load, the object's size and the wait.

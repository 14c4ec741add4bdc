# Why a flood wrote 200 MB a second

**The problem.** Under Kafka's own tool, three brokers on one disk wrote 182 to 265 MB a second. An independent check of 0.4.0 put that disk's limit at
490 to 710 for three copies, by `fio`. At a steady 150 MB a second, the p99 was 114 to 1,786 ms. Nobody had traced either.

## The disk has two speeds

We ran the flood on a quiet virtual machine of 32 cores, with one broker's file calls under `strace`. These are its WAL's megabytes in each second:

    400 560 651 677 304 141 124 139 129 120 130 140 119 122 146

From the fifth second on, the WAL was inside `pwrite` for 93% of the time, and a frame of 8 MB took 60 ms in place of 8. Nothing in the broker had changed.
So we ran `fio` for longer than the check had, with three direct, synchronous writers:

| MB a second, second by second | |
|---|---|
| New blocks, in pieces of 1 MB | 1,262 2,115 2,215 1,999 2,115 2,076 1,830 1,861 1,198 2,080 **730 481 516 520 484 388 463** |
| New blocks, 8 MB | 2,620 3,813 1,963 **452 428 551** 2,173 3,350 3,696 1,227 **468 476 477 474 548** |
| New blocks, 2 MB, three in flight for each writer | 1,900 3,120 3,397 **467 285 481 437 515 483 422** |
| The same 900 MB, over and over | 2,543 4,113 4,037 4,023 3,951, and so on for 15 s |

The disk takes 8 to 19 GB of new blocks quickly, and then about 480 MB a second, whatever the size of a write or the depth of the queue. We suppose that its
host's cache fills, but cannot see that. **Its lasting limit is about 160 MB a second for three copies.** The check's `fio` ended before the fall, and its flood, which
writes 19 GB with its warm-up, did not. Kafka with syncs wrote 240 MB a second in the same sitting.

The steady load meets the same fall in its eighteenth second. It then needs 450 of the 480, and its frames grow from 200 KB to 2 or 3 MB. That is its p99.
No broker can hold 20 ms there, so compare such runs only at equal bytes written since the last deletion.

## What was ours

| | Seen in the trace | |
|---|---|---|
| Bytes written twice | 604 MB went to segments beside 4,057 in the WAL, with 264 syncs. A flush or a checkpoint copies batches whose frame is still on its way. | It belongs to the store's layout. |
| The WAL before the fall | It was outside `pwrite` for a quarter of the time: it copied a frame, wrote it, and waited for the data thread to hand out the next. | [Queued writes](wal-pipeline.md) |
| Copies on the way | With data in memory, `memmove` was 15% of a broker's CPU on the data thread alone. | Below |

**Our wrong guess** was that appending was slow, since the file grows with each write. Preallocated files fall just the same, and overwriting is quick only while the blocks are few.

## Fewer copies

A byte was copied from the read buffer to the connection's, again whenever that grew, again for each follower to be sealed, and on each follower out of its frame.

- **A frame of 64 KiB or more is read straight into a buffer of its own size.** A broker's length is believed. A client's buffer is at most four times what it has sent, where it was twice, and the rest is not touched.
- **Long pieces are sealed where they lie.** [BLAKE3 over pieces was nine times slower](peer-authentication.md) when they were 300 bytes. It needs runs of 16 KiB that begin at a multiple of that, so only the seams between pieces are copied. The tag is the same.
- **A link's frame closes at 512 KiB, not 8 MiB.** A follower keeps a batch in place only if that is a quarter of its frame, which a batch of 1 MB seldom was.

## What each change gained

One release build had a switch for each change, on the quiet machine. The load was the flood's eight Java producers, without its warm-up or its readers, so these rates are not the duel's.
Each row ran three times in turn, **always in this order.** The host kept the cores waiting in the first two rounds.

| 9 GB, data in memory | MB a second | Brokers' CPU seconds a GB | A broker's most memory, MB |
|---|--:|--:|--:|
| None of the three | 611; 738; 797 | 11.5; 10.9; 9.9 | 263; 233; 237 |
| Queued writes alone | 780; 894; 898 | 11.5; 10.4; 10.5 | 218; 236; 246 |
| Fewer copies alone | 894; 857; 813 | 8.5; 9.0; 9.0 | 199; 201; 201 |
| Both, and the bound below | 972; 1,037; 961 | 9.5; 9.3; 9.6 | 201; 201; 199 |

| 4 GB, on the disk | MB a second | CPU seconds a GB |
|---|--:|--:|
| None | 179; 187; 192 | 7.4; 6.8; 7.3 |
| All | 443; 335; 209 | 6.6; 6.5; 6.1 |
| A third of what `fio` then synced, over 12.6 GB | 392; 311; 310 | |
| 2 GB, before the fall: none; all | 478, 542; 582, 529 | 7.8, 7.5; 6.9, 6.6 |

**On the disk only the CPU is a gain that we trust.** A run's rate depends on when the disk falls, and so on what ran before it, and the short runs show no difference beyond chance. Both builds wrote 1.17 to 1.20 times their bytes, since this was before
[flushes spared frames on their way](saturated-disks.md). The slowest producer of a run had at least 0.77 of the quickest one's rate.

**Twice Kafka is missed,** on the disk and in memory. In memory two socket threads now take 0.65 to 0.8 of a core each, and all others under 0.15. We take those to hold the two links, whose threads get an equal share of the clients as well, and to be the next limit.
BLAKE3 is 16% of a broker's CPU, the most of anything. Keeping clients off a link's thread, and sealing apart from opening, are the next things to try. After that, writing to tmpfs would end near 2 GB a second. A light broker was not measured.

## The links were not the limit

We tried those next, with switches (`0010e672`, and `lab/yardstick/flood-trials` there). The load was the duel's writes, 10 GB in memory, on a quiet AMD EPYC with five cores for each broker.
Shoal had no warm-up. Each figure is one run in a fresh cluster, and the threads' shares are of one broker during two seconds.

| | MB a second | CPU seconds a GB | Each link's thread | The WAL's two threads |
|---|--:|--:|--:|--:|
| Kafka 4.4, tuned, and still compiling | 678; 1,107 | 16.8; 11.5 | | |
| As it is | 1,240; 1,200; 1,189 | 7.9; 8.1; 8.0 | 0.81 to 0.91 | 1.12 to 1.25 |
| A frame is sealed only just before it is written | 1,250 | 8.1 | 0.88 | 1.18 |
| No client on a link's thread | 1,187 | 8.4 | 0.78 | 1.14 |
| Twice the links' window and the WAL's backlog | 1,169 | 8.1 | 0.87 | 1.13 |
| All three | 1,194; 1,213; 1,235 | 8.4; 8.1; 8.2 | 0.77 to 0.85 | 1.16 to 1.29 |
| All three, **and no seals at all** | 1,253 | 7.0 | 0.48 | 1.34 |
| As it is, with one copy | 2,817 | 2.1 | | 0.79 |

**Our guess was wrong, and none of these was kept.** The links' threads are nearly full, but with half of their work gone the rate rose by 3%, which is within the runs' spread. The load can do over twice as much.

What remains is the WAL. A third of its threads' time goes to copying and checksums, which overlap. The rest, about 0.85 of a core, is nearly all in the kernel, and only one frame is [written at a time](wal-pipeline.md).
So we take one writer to tmpfs, at about 1.4 GB a second, to be the limit, and not the 2 that we had reckoned. That is inferred from the profile: no run made the writes cheaper. Kafka writes its files from eight threads.

**Twice Kafka is missed again:** 1.07 to 1.12 times its better run, for 0.7 times its CPU. Twice that run would take 18 cores at 8 seconds a GB, and the brokers have 15. It needs all of these:

- One frame written in several parts at once. tmpfs locks a file for each write, so those would be several files, which is a new format. On a real disk the device is the limit long before.
- Then the links, which would be full at about 1.4 GB a second. Sealing apart from opening would double that.
- A fifth less CPU. BLAKE3 is 19%, and a leader hashes each batch for each follower. Another tag gains little: on a busy Xeon, over 1 MB, BLAKE3 did 4.8 GB a second, POLYVAL 5.9, and AES-GCM with its copy 6.0.

## A broker past its limit

We gave each of three brokers a volume of its own, by a preloaded library that makes writes wait their turn at a fixed rate, plus 1 ms. 72 connections kept five writes of 1 MB in flight each.
With 125 MB a second, **a quarter of what the cluster stored was not acknowledged:** writes were overdue after 2.8 s, and refused.

A broker took on what its disk could write in 0.75 s. But two thirds of that disk go to the leaders that it follows, and a write waits behind the backlog more than once.
Now heavy producers also wait while the WAL has 16 MiB before it, whoever's those are. That is one frame on the disk and one queued, and more would only wait. 8 MiB may always be unanswered, so other leaders cannot shut a broker's own producers out.

| One run of 14 s each, on a busy machine, built without LTO; MB a second | Acknowledged before | Errors a second | Acknowledged now | Errors a second |
|---|--:|--:|--:|--:|
| Volumes of 125 | 75 | 68 | 99 | 0 |
| Volumes of 30 | 9 | 32 | 24 | 60, all of another kind |

With 125, each second stored 84 to 116, and every copy stayed in sync. The rest of the volume went to bytes that are written twice. The errors that were left at 30 came with a checkpoint: we read them as flushes that waited behind its syncs, each of which waited behind a frame, but did not trace that.

| Not built | Why |
|---|---|
| A bound by the rate of answers | Writes that wait for one dead follower would fill it, and [shut out sound partitions](bugs/flood-refuses-writes.md). Quick refusals would raise it just when it should fall. |
| A third of the old bound | It is right only for three copies and even leaders. The WAL's backlog needs no estimate of anything. |

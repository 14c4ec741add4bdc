# Segments, one shared log, or both

A journal with a segment for each partition writes every byte twice. The yardstick's firehose puts three brokers on one disk, at
170 MB/s each. That disk took 850 to 950 MB/s over old blocks and about 650 MB/s into new ones, so 1,020 MB/s could not be held.

Every figure here is from a shared machine, with compilers on all its cores (load average 60 to 200) and on its disk. Bytes
mean what they say. Waits and speeds are single runs that only rank the designs.

## The candidates

- **Segments.** The first design, as in [write-ahead-log.md](write-ahead-log.md).
- **One shared log.** The journal is never reused, and a partition has only an index into it.
- **Large batches straight to their own segments,** with a sync for each. We had guessed that the firehose sends 100 KB batches.
  Its settings work out at about 9 KB, 19,000 a second for each broker. Three processes appending 8 KB with a sync to 96 files each
  reached 21 MB/s together, of the 510 needed. Groups of syncs would do better, but it was built no further.
- **Hybrid.** A frame of 64 KB or more, that is seven eighths batches of 2 KB or more, goes to a shared file and stays there.
  Segments hold 77-byte pointers to those batches, and copies of all others.

Commit `98b919f` runs the first, second and last (`DESIGN=segments|shared|hybrid`, examples `load` and `rivals` of `storage`). With
large batches the last two write and read alike, so the hybrid was run for both. With small ones the hybrid is the first.

| One store | Small: segments | Small: shared | Large: segments | Large: hybrid |
|---|---|---|---|---|
| Load | 400 logs, 15,000 x 461 B a second, 20 s | the same | 96 logs, 19,000 x 9 KB a second, 8 s | the same |
| Written, for what was kept | 547 MB for 139 | 203 MB for 139 | 3,421 MB for 1,377 | 1,446 MB for 1,377 |
| CPU of the disk threads | 5.1 s | 5.6 s | 4.2 s | 2.6 s |
| Syncs | 28,406 | 15,524 | 4,174 | 4,940 |
| Wait, p50 | 1.5 ms | 2.6 ms | 6.0 ms | 2.8 ms |
| Wait, p99 | 19 ms | 23 ms | 150 ms | 40 ms |
| Cold replay of one log | 85 MB/s | 7 MB/s | 526 MB/s | 61 MB/s |
| Room held once nine logs in ten are deleted | 18 MB for 13 | 181 MB for 16 | what is kept | 235 MB for 129, after copying 130 |
| Cold restart | 1.2 s | 0.6 s | 2.7 s | 0.2 s |

The runs are short, so the segments' bytes include zeroing a new journal, which happens once. The small logs were only 0.3 MB each.
Restarts are from before recovery stopped freeing blocks.

## The choice

With Tidewater's one-record batches the shared log saves bytes that nobody was short of, and nothing else: a file that grows costs
more to sync, a replay reads a block for every record, and one long-lived topic holds everybody's room. With large batches it is
the bytes that run out. So the hybrid stays. It needs no setting, because frames grow large only when bytes come fast for the disk.

Its price is the cold replay of a single partition that was written at such a time, which is a ninth as fast.

A shared file goes when no segment points into it. When dead room passes a quarter of what is kept, plus 128 MB, the segments that
hold the emptiest file are copied out. No byte is copied twice, so the worst case is the first design.

## Wrong turns

- **Shared files through the page cache,** to help readers who are a little behind: 5.1 to 6.8 s of journal CPU for 1.7 GB, against
  1.4 to 1.8 s written directly. So a reader more than about 48 MB behind goes to the disk.
- **Checkpoints over a backlog** copied batches that were still waiting for their shared frame: 2,140 MB written for 1,720, just when
  the disk was behind. A checkpoint now waits for such a backlog to end; that was not measured again.

## Not shown

Three stores at once never held the firehose's wait on this machine. In two sittings the hybrid's p99 was 0.6 to 0.8 s and 7.3 s,
and that of segments 3.3 to 5.0 s and 12 s. The yardstick gave 1.4 µs of CPU a message and a p99 of 12 and 17 s, with 1.41 and 1.17
million a second, while other work kept its cores full. Whether it holds on a quiet machine was not measured here.

## The size of a frame

With frames of at most 2 MB the firehose fell behind, at 1.17 to 1.41 million messages a second, on a shared machine. Three
writers that append and sync as ours do (`dd oflag=direct,dsync`) got 356 to 368 MB/s together in pieces of 2 MB, and 401 to
471 MB/s in pieces of 8 MB, in three alternating pairs. So a backlog now goes out in frames of 8 MB.

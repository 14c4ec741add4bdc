# One write-ahead log for every partition

A broker with 400 replicas takes 15,000 one-record batches a second, and must sync each before it answers. A sync for each
partition would be 15,000 syncs a second. So every change enters one journal, and one sync commits all that gathered during
the last. Segments are written later, and synced only by checkpoints.

## How to sync

Measured with a small C loop on ext4 over virtio, two runs, microseconds a sync:

| | 4 KB wall | 4 KB CPU | 256 KB wall | 256 KB CPU |
|---|---|---|---|---|
| growing file, `write` + `fdatasync` | 382-396 | 145-152 | 642-702 | 276-314 |
| written before, `write` + `fdatasync` | 191 | 69-75 | 311-335 | 118-129 |
| written before, `O_DIRECT` + `O_DSYNC` | 153-175 | 44-61 | 213-246 | 59 |

So the journal is zeroed ahead, reused, and written directly, with `write` + `fdatasync` where direct writes are refused. It
starts small and grows by at most 128 KB at a time. It does not shrink: a broker that was once busy keeps up to about 540 MB.

The rest of the format is reasoning:

- **A frame owns whole blocks.** Sharing a block with a synced frame would put that one at risk from a torn write.
- **Every block starts with the frame's header.** In a reused file, a client's old bytes could otherwise lie exactly where
  a header is expected, and forge one. A secret salt would also do, but the store has no randomness.
- **Recovery zeroes whatever lies past the last good frame.** Otherwise frames beyond damage return once the gap is rewritten.
  The price is reading both files to their ends.

## What else was decided

- **Quiet logs ride in the checkpoint,** up to 2 MB in all. Otherwise 300 brokers with one record in each of 400 logs would
  create and sync 120,000 files.
- **Checkpoints come after 15 s or 256 MB,** and each costs one sync for every segment written since the last. Pieces are sent
  to the device as they are written, and the syncs go out 16 to a job, so they neither flood the device nor hold up flushes.
- **Indexes are hints,** with a checksum on each entry and a sync only every 8 MB. Losing some means a longer scan.
- **Frames close at 2 MB.** At first a frame took the whole backlog. At 170 MB/s on an overloaded machine this fed on
  itself: 127 frames in 15 s, each too large for the reused buffer, a median wait of 1.3 s, 346 MB of memory, and 254 MB to
  recover. With the cap, on a less overloaded machine, the median was 8.6 ms, and memory 102 MB and 41 MB.

## The store alone

`crates/storage/examples/load.rs`, with other work on the machine throughout (load average 50 to 140 on 32 cores, and a shared
disk). Memory and the counts mean something; the times are upper bounds, and waits varied several-fold between runs.

| Load | Peak memory | CPU of journal, background | Wait p50, p99 |
|---|---|---|---|
| 400 logs, 400 small batches in all | 3 MB | | |
| 400 logs, 48,000 producer entries, 15,000 x 311 B a second, 28 s | 67 MB | 4.4 s, 1.3 s | 3.2 ms, 15 ms |
| the same for 14 s, at a quieter moment | | | 0.5 ms, 5.8 ms |
| 96 logs, 1,700 x 100 KB a second, 12 s | 102 MB | 1.9 s, 3.9 s | 8.6 ms, 480 ms |
| the same for 15 s, before frames were capped, at a quieter moment | 96 MB | about 2 s each | 3.1 ms, 39 ms |

A reader replaying 920 MB/s from the page cache did not show in the writers' p99 (14 ms with it, 19 ms without). Recovery took
1.3 to 2.6 s whether the folder held 60 MB or 2.4 GB (0.85 s and 6 s in the best and worst single runs); it goes to replaying
the journal and to removing and making again the segments written since the checkpoint.

## Keeping out of the journal's way

Pieces were at first sent to the device without waiting, so a journal write could queue behind megabytes of them. Now each is
waited for before the next, and a checkpoint that is in no hurry rests for twice as long as it works. With nine stores on one shared
disk at 15,000 batches a second each, in one run of each, p99 went from 31-40 ms to 16-17 ms. The worst wait did not improve (73-85 ms,
then 107-114 ms), and its cause was not found.

One piece at a time would cap a broker that is catching up, so once a round exceeds 4 MB its pieces stay in the page cache for the
checkpoint. That is reasoning: its gain was not measured.

Two more things stood in its way:

- **Its own growth.** It grew by 1 MB at a time, and the write that needed the room waited for the zeros. Nine brokers together had about
  40 syncs a second of over 5 ms. With steps of 128 KB they had 0 to 9 (one run each, on a shared machine).
- **The kernel's reading ahead**, which was 8 MB on that disk. A cold replay took other writers' p99 from 14 ms to between 27 and 35. Segments
  are now read with `POSIX_FADV_RANDOM`, 128 KB at a time, and it goes to 22 ms. A single cold reader should be slower for it,
  which we did not measure.

Under `strace`, 60% of a recovery's time in system calls went to removing the segments written since the checkpoint, at 2.5 ms a
file on a file system that discards freed blocks. Recovery now frees nothing, and the background does it, 16 files a round.

The rival, one shared log, is in [shared-log.md](shared-log.md).

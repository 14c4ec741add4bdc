# Writers and the work behind them share a slow disk

**The problems.** The yardstick's `keyed` had a p99 of 9 s, and `many-logs` wrote each byte up to three times. A modelled volume of 125 MB a second stored 80 at a p99 of over 100 ms, and one of 30 refused writes in a flood.

## Two instruments

- `lab/yardstick/volume.c` is preloaded into a broker. It notes every call on its files, and can make them wait at a modelled volume. `file-calls` sums that up.
- `crates/storage/tests/store/volume.rs` puts the same model under the store alone, in simulated time. Our machine was so busy that real runs told nothing of waits, and this gives the same figures in every run.
  It showed every problem above but the first. It has no CPU time, replication or cold reads. **Its disk never frees a removed file:** two runs of ten minutes took 120 GB, so keep them short.

## `keyed` is at its disk's limit

**We guessed that it wrote each byte twice. It does not.** A broker wrote 171 MB a second to shared files and 15 to 20 to all others, for 160 of records. So three need 560.
For 30 s a frame took 1 to 2 ms, but for one dip, and the first five seconds that were measured had p99s of 26 to 37 ms. Then frames took 20 to 32 ms, the three got 350 to 450 MB a second together, and the wait grew by the second.

[That disk has two speeds](flood.md#the-disk-has-two-speeds). On a fresh machine, three `fio` writers that were offered 540 MB a second kept that for 16 s, and then got 368 to 437. That is less than the records themselves.
When it falls is not ours to know: on another machine `fio` kept 480 for a minute, just after `keyed` had fallen there. The duel's `paced-150` wrote 1.05 times its bytes, and its frames went from 0.5 to 8 ms in its last 5 s, for a p99 of 172 ms.

## What was built, and what each gave in the model

| Change | Load | Before | After |
|---|---|--:|--:|
| **Slices.** A flush or a checkpoint gives the device 256 KB and waits, where it gave megabytes. While frames are shared, a checkpoint carries 256 KB of tails in place of 2 MB. | 77 MB/s of 1.6 KB over 2,000 logs, on 125 MB/s: p99 | 58 to 84 ms | 11 to 13 ms |
| **The WAL yields,** and writers are admitted by the rate that is left. | A flood of 300 B over 600 logs, on 30 MB/s: longest wait inside the broker; longest hold | 3.9 s; over 10 s | 1.9 s; 0.4 s |
| **A scattered load is written once.** | 50 MB/s of 1.6 KB over 12,000 logs, on a quick disk: bytes for each stored | 2.2, and 2.95 with unbundling | 1.20 |
| **No zeros under a large frame,** when the WAL's file grows. | The same flood on 125 MB/s, in its first 5 s: WAL's bytes for each stored | 2.8 | 1.5 |

The first row's two changes were not measured apart. Its test still passes with slices of 64 MB, so there the smaller checkpoint and smaller rounds are enough, and no test guards the slices.

**Why a flood was refused.** A backlog keeps the WAL at the device with frames of 8 MB. The background lane makes one blocking call at a time, so it got one call for each frame, or four a second. Its pieces piled up in the page cache,
the checkpoint had to sync them all, and the WAL reached the length at which writers are held. After 2 s of that they are refused. Besides, each of three leaders could always have 8 MiB unanswered, which is 2.4 s of such a disk.

So the store now knows its *debt*: how far unflushed memory, or the WAL's length, has gone from the usual towards its limit. On a saturated disk with background work under way, the WAL rests after a frame for `3 debt / (1 - debt)` times as long as that took,
and at most 250 ms. It needs no estimate of what the background will cost. The rate with those rests bounds what is admitted: 0.3 s of it in the WAL, and 0.15 s for each leader in any case.
A disk that is not saturated never rests, so a background lane that hangs is found as before.

**Scattered** means that the last checkpoint came for the WAL's length, which takes 17 MB a second, and that most bytes left memory in pieces under 64 KB. Medium batches then stay in shared files, also in frames of 16 KB.
A batch of 2 KB always did. The first 256 MB of such a load are still written three times.

**Polls.** With 12,000 logs a sweep's end went over all of them seven times. It now does three times, and a poll flushes 64 logs in place of 256 unless the store is behind.

## On a quiet machine

32 cores, release builds, `0e820a5a` and all these changes together, three times in turn. The host kept the cores waiting for 50, 21 and 1 s in the old build's runs, and for 12, 7 and 1 in the new one's.

| | Before | After | Goal |
|---|--:|--:|--:|
| `many-logs`, 20 s after 18: p99, ms | 126, 155, 40 | **434**, 30, 33 | 40 |
| Its longest wait | 230, 300, 76 | **761**, 53, 166 | |
| Bytes to the disk for each byte of a record | 2.0, 2.0, 2.4 | 1.21, 1.27, 1.29 | 1.3 |
| A broker's memory, MB | 446, 446, 408 | 401, 372, 366 | |
| One broker, 2,000 logs, 79 MB/s on the modelled 125, for 10 s: p99, ms | 184, 134, 134 | **65, 70, 62** | 50 |
| Its median | 59, 52, 49 | 51, 49, 48 | |
| `keyed`, 15 s after 15, once: p99; longest | 1,795; 4,403 | 22; 39 | 30; 250 |

- **The `keyed` row compares nothing.** The disk fell in the old build's run, and not in the new one's. It shows only that the goal is met while the disk lasts.
- **The run of 434 ms is not traced.** No frame took over 7 ms, its median was 38 ms, and its worst seconds came about as often as checkpoints. We suspect that a slow data thread flushed too few logs a turn, so that the checkpoint took the rest in one poll. If so, the smaller polls made that worse.
- **The slow volume's median is not traced either.** The model has 7 ms. An only copy pays a second sync for each frame, which should about double that.

| One broker, 12,000 logs, batches of 1.6 KB, on the disk, once each | Stored | Memory at most | Kept | Serves after a kill, with cold caches |
|---|--:|--:|--:|--:|
| One decider, offered 160 MB/s for 5 s | 147 MB/s | 455 MB | 1.5 GB | 1.4 s |
| Four, offered 310 for 120 s | **270** | 842 MB | 40.2 GB | 2.2 s |

**Unbundling does not keep up at 300 MB a second.** The second run held its rate for 90 s, and fell to half after 100. By then there had been 120 checkpoints, each of which ends a bundle, and beyond 128 every piece goes to its own file.
A round through 12,000 files took 100 to 150 syncs a second, and so too long. The table of bundles had also grown to 15 MB in each copy of a checkpoint. We did not rule out that the disk fell too.
By arithmetic the same pace lasts up to about 150 MB a second. To begin the write-back of all of a step's files before their syncs may help: on a busy machine it took 0.7 to 4.3 ms a file in place of 3.5 to 5.2.

## A flood on 30 MB a second, with real brokers

Three brokers, each on a modelled volume, 600 partitions, batches of 300 bytes, for 70 s on a busy machine, once each. The old build stored nothing in its last 10 s, refused every write, and lost 200 leaderships.
The new one refused nothing, moved nothing, and its WAL wrote 11 to 16 MB a second in every stretch of 10 s. With batches of 1 MB it stored 26 MB a second without an error.

## Ten minutes with retention

One broker had 12,000 logs, with `retention.ms` and `segment.ms` at 40 s, and stored 25 MB a second in batches of 1.6 KB. Its files were in memory, on a machine so busy that its data thread was the limit and waits mean nothing. It ran once.
At the end of each minute its folder had 2.6 to 3.2 GB in at most 12,511 files, with no trend. Its memory peaked at 455 MB. It wrote about 1.2 times what it stored, and refused nothing.
Without deletions, at 30 MB a second, it peaked at 459 MB, and unbundling kept up. **Ten minutes at a high rate, or on a real disk, have not been run.**

## The WAL has a bound while segments crawl

A check had seen it grow without one. We delayed each write of the background lane by 30 ms, 300 ms, 5 s or for ever, with one to three brokers, for 80 to 100 s, on the old build. Between two checkpoints the WAL wrote at most 675 MB, with the zeros by which it grows.
Writers are held at 384 MB since the last one began, so two such stretches can be on the disk, and a short run sees only their growth. A broker whose lane hangs still writes about 1 KB a second, without end.

## Options that lost

| Option | Why |
|---|---|
| Wait for each piece's write-back | Pieces of 130 KB left the device idle for a tenth of the time: 42 MB a second in place of 45. Now a slice may span files, and only its last is waited for. |
| Always write pieces back, so that the debt is all in memory | On a disk of 150 operations a second a flood stored 13 MB a second in place of 26. So a piece must be worth a seek, by the quickest sync, and from a debt of a half none is written back. That gives 25. |
| Rests of at most three times the write | The same disk still ran into the WAL's limit. |
| Slices as large as the last frame | Each makes the next frame larger. It diverges above half of the disk's rate. Reasoned. |
| Smaller frames on a slow disk | A disk whose syncs are slow would get ever smaller ones. Admitting less makes them small only where bytes are short. Reasoned. |
| Sorting shared files later | A copy makes a new segment, so 12,000 logs would get one each at every pass, or be copied whole again. It needs a pass that appends. Not built. |

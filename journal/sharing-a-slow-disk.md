# Writers and the work behind them share a slow disk

**The problems.** The yardstick's `keyed` had a p99 of 9 s, and `many-logs` wrote each byte up to three times. A modelled volume of 125 MB a second stored 80 at a p99 of over 100 ms, and one of 30 refused writes in a flood.

## Two instruments

- `lab/yardstick/volume.c` is preloaded into a broker. It notes every call on its files, and can make them wait at a modelled volume. `file-calls` sums that up.
- `crates/storage/tests/store/volume.rs` puts the same model under the store alone, in simulated time. Our machine was so busy that real runs told nothing of waits, and this gives the same figures in every run.
  It showed every problem above but the first. It has no CPU time, replication or cold reads. **Its disk never frees a removed file:** two runs of ten minutes took 120 GB, so keep them short.

## What was built, and what each gave in the model

| Change | Load | Before | After |
|---|---|--:|--:|
| **Slices.** A flush or a checkpoint gives the device 256 KB and waits, where it gave megabytes. While frames are shared, a checkpoint carries 256 KB of tails in place of 2 MB. | 77 MB/s of 1.6 KB over 2,000 logs, on 125 MB/s: p99 | 58 to 84 ms | 11 to 13 ms |
| **The WAL yields,** and writers are admitted by the rate that is left. | A flood of 300 B over 600 logs, on 30 MB/s: longest wait inside the broker; longest hold | 3.9 s; over 10 s | 1.9 s; 0.4 s |
| **A scattered load is written once.** | 50 MB/s of 1.6 KB over 12,000 logs, on a quick disk: bytes for each stored | 2.2, and 2.95 with unbundling | 1.20 |
| **No zeros under a large frame,** when the WAL's file grows. | The same flood on 125 MB/s, in its first 5 s: WAL's bytes for each stored | 2.8 | 1.5 |

**Why a flood was refused.** A backlog keeps the WAL at the device with frames of 8 MB. The background lane makes one blocking call at a time, so it got one call for each frame, or four a second. Its pieces piled up in the page cache,
the checkpoint had to sync them all, and the WAL reached the length at which writers are held. After 2 s of that they are refused. Besides, each of three leaders could always have 8 MiB unanswered, which is 2.4 s of such a disk.

So the store now knows its *debt*: how far unflushed memory, or the WAL's length, has gone from the usual towards its limit. On a saturated disk with background work under way, the WAL rests after a frame for `3 debt / (1 - debt)` times as long as that took,
and at most 250 ms. It needs no estimate of what the background will cost. The rate with those rests bounds what is admitted: 0.3 s of it in the WAL, and 0.15 s for each leader in any case.
A disk that is not saturated never rests, so a background lane that hangs is found as before.

**Scattered** means that the last checkpoint came for the WAL's length, which takes 17 MB a second, and that most bytes left memory in pieces under 64 KB. Medium batches then stay in shared files, also in frames of 16 KB.
A batch of 2 KB always did. The first 256 MB of such a load are still written three times.

**Polls.** With 12,000 logs a sweep's end went over all of them seven times. It now does three times, and a poll flushes 64 logs in place of 256 unless the store is behind.

## Options that lost

| Option | Why |
|---|---|
| Wait for each piece's write-back | Pieces of 130 KB left the device idle for a tenth of the time: 42 MB a second in place of 45. Now a slice may span files, and only its last is waited for. |
| Always write pieces back, so that the debt is all in memory | On a disk of 150 operations a second a flood stored 13 MB a second in place of 26. So a piece must be worth a seek, by the quickest sync, and from a debt of a half none is written back. That gives 25. |
| Rests of at most three times the write | The same disk still ran into the WAL's limit. |
| Slices as large as the last frame | Each makes the next frame larger. It diverges above half of the disk's rate. Reasoned. |
| Smaller frames on a slow disk | A disk whose syncs are slow would get ever smaller ones. Admitting less makes them small only where bytes are short. Reasoned. |
| Sorting shared files later | A copy makes a new segment, so 12,000 logs would get one each at every pass, or be copied whole again. It needs a pass that appends. Not built. |

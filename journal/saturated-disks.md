# Medium batches are written once, while the disk is saturated

**The problem.** A batch under 2 KB went to the WAL and then to a segment. A volume of 125 MB a second therefore cannot store 80, and [the prototypes](two-layouts.md) showed that only writing once can.
But a log whose small batches stay in [shared files](shared-log.md) needs a read for each when it is replayed. A disk with bytes to spare should not pay that.

## What was built

- **Saturation** (`storage/src/wal/saturation.rs`) is judged each 250 ms. It begins when the WAL's writes, less its quickest one each, take half of the time, and frames have 256 KB on average. It lasts while they take a third and have 128 KB.
- **Then a batch of 512 bytes or more may stay in its shared file.** Its pointer has 81 bytes. A frame is kept if four fifths of it may stay, in place of seven eighths.
- **Not so the medium batches of a compacted log, or of one that keeps its data for longer than most bytes are kept** (`storage/src/store/sharing.rs`). Those are copied from memory as before, so that the file can go without being read. A majority vote over recent batches finds that time.
- **Crowded tails leave a log whose batches all wait for their shared frame.** They used to pick just those, as the longest.

No format has changed: a pointer never depended on its batch's size.

## Figures

One broker with one copy had 2,000 logs, and was offered 80 MB a second in batches of 1.6 KB, evenly, by 200 connections with up to 100 requests each. Its files were in memory, behind a preloaded model of a volume:
125 MB and 3,000 operations a second, and 1 ms for a sync. The machine was busy, and the builds had no LTO. Old and new took turns, for 10 s after 5 s of warming up.

| Three runs each | Before | After | The limit |
|---|--:|--:|--:|
| Stored, MB/s | 49, 49, 47 | 80, 80, 80 | 62 for two writes; 113 for 1.1 |
| Median; p99, ms | 1,610 to 1,680; 2,050 to 2,180 | 42 to 46; **130, 104, 101** | The goal is a p99 of 50 |
| Written for each byte stored | 3.0 to 3.1 | 1.10 | 1.07 with headers and pointers |
| CPU a request, µs | 10 to 12 | 14 to 15 | |
| Memory, MB | 285 to 304 | 156 to 176 | |

- **The p99 is twice its goal, or more.** We did not trace the wait. The old build was overloaded, and so took its requests in larger groups: the new one, offered more, took 10 µs a request and stored 100 MB a second (one run).
- **Producers with few requests in flight got less.** 3,000 connections with one request each stored 65 and 70 MB a second, where the old build stored 24 and 25 and once refused writes. 500 with five each stored 76 to 80. All had p99s from 0.2 to 8 s.
- A third of the old build's bytes are probably the zeros by which a new WAL grows, so a long run would show it at up to 62 MB a second. These runs were too short for retention, too.
- **Leaving tails whose frame is on its way,** by itself: a flood of 1 MB batches wrote 8 MB a second to segments in place of 12, beside 100 in the WAL, and stored no more (one run each). A checkpoint still copies the frames that it overtakes.

**The price.** Of 200 logs, seven were read cold from a real disk, one after another. Batches that were written once came at 202, 218 and 223 MB a second, and copied ones at 479, 561 and 532.
It takes a read for each batch, so *by arithmetic* a volume of 3,000 operations gives 5 MB a second. A restart copies the medium batches that it replays, as it did before.

## Wrong guesses

- **That a WAL which is busy with large frames is short of bytes.** The first rule counted all its time. A model with 2,000 MB a second and syncs of 1 ms then wrote once as well. So the quickest write is taken off.
  A disk whose syncs vary widely can still pass for saturated, if its frames are large.
- **That frames were held at 250 KB,** since the rate seemed stuck just under 80. We had counted all the system calls that write as frames. With more requests in flight the rate rose.

## Not done

- A frame with over a fifth of small or long-lived bytes is still written twice, all of it. Keeping it would leave the waste at which shared files are copied out. It would have to be split in two.
- `retention.bytes` plays no part in the vote, and large batches stay in shared files whatever their log keeps.
- Nothing sorts such batches later, when the disk has time.

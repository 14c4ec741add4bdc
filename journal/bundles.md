# Small pieces share a bundle

## The problem

An independent check of 0.4.0 offered one broker 82 MB a second, in batches of 1.6 KB over 12,000 logs. It stored 30. A checkpoint synced every file that had been written, one after another,
which took 5.5 s, and writers were held meanwhile once the WAL had passed 384 MB. The tails had 16 MB in all, so each write to a segment was a batch or two. More open files and 16 threads for the syncs gave 54.

## The options

[Two layouts](two-layouts.md) were built as small programs. They were measured while this was being written, and so chose only what is written twice, not this.

| Design | Against it |
|---|---|
| `syncfs` in place of a sync for each file | It still writes 12,000 pages and inodes for each checkpoint, syncs other programs' files, and does not say which write failed. Not built. |
| A longer WAL and larger tails | The check tried it: 1 GB and 2 GB carried 82 MB a second. A restart reads it all. |
| Sorted runs that stay, with a list of extents in each segment | The lists grow for ever, or need merging. Scans, repair, transfers, compaction and erasure would each have to learn them. Not built. |
| **A bundle, below the segments** | Small batches are written a third time. |

A segment keeps its bytes, positions and seals. Only where they lie changes, and one table knows that. Each job sees the disk through the table, so no code that reads or copies a segment was changed.
The simulator's first 2,000 seeds passed on the first build, of which more than a quarter used bundles.

## Choices

**The table is in the checkpoint, and not in the bundles.** It then has two checksummed copies, and a start reads no bundle. It costs 10 to 15 bytes an extent in each checkpoint. The labels in a bundle serve only a salvage.

**The first 32 files of each checkpoint are written directly,** and up to 512 if their pieces are large. So a broker with few busy logs has no bundle and pays nothing, and no checkpoint has more than 513 segments' syncs from flushing.

**Unbundling goes round all files, and takes all of a file's extents.** Emptying the oldest bundle first would touch every file once for each bundle, which is the old cost.

**It syncs its own files.** If it left that to the checkpoint, writers would wait for it again.

**An extent that cannot be read stays.** It may be the last copy, and the error may pass. A repair replaces the segment, and that frees it.

**The reserve covers what is bundled.** A deletion frees nothing in a bundle that other logs share, so a full disk must be able to empty them. They may hold a sixteenth of the free space, so they shrink as a disk fills.

**Tails grow with the logs,** by 16 KB each, from 16 MB to 256 MB. Otherwise an extent would be one batch. This was not measured apart from the bundles.

## What it gains

One broker of eight cores, 12,000 logs of one copy, batches of 1.6 KB, for 12 s. A quiet machine, three runs in turn, 4a2b2221 against 5611f2e3. Both were built with `lto = "off"`, which costs much CPU.

| | Before | With bundles |
|---|--:|--:|
| Offered 82 MB/s: stored | 34, 39, 40 | 83, 81, 79 |
| Its p99 | 8.3, 7.6, 7.2 s | 0.90, 0.23, 2.6 s |
| Offered 310 MB/s: stored | 47, 23, 25 | 90, 140, 83 |
| The background thread's writes a second | 2,900 to 5,200 | 35 to 113 |
| The data thread | 0.4 to 0.6 | **0.9 to 1.0** |
| Memory, MB | 203 to 277 | 440 to 501 |
| Bytes to the disk for each stored | 3.5 to 4.0 | 2.4 to 2.6, before any unbundling |

The disk took 2,100 MB a second and more for its first gigabytes, and 430 to 550 after them. So it is no longer the limit here: the data thread is, with a flat profile.
In one run each, `many-logs` had a p99 of 117 ms and `keyed` of 545, where the check had measured 26 to 30 s and 1 to 21 s.

## The stall of a checkpoint

One poll then still flushed the last thousands of tails, and copied the state of every log. Two changes: further passes flush what has filled meanwhile, and logs are saved 1,024 a round.
A log that is about to change is saved first. That is done by the table of logs itself, which lends none out for a change in any other way, so no caller can forget it.

The store alone (`examples/load.rs`), 12,000 logs and 50 MB a second for 25 s, in memory on a busy machine, one run each. The two changes were not measured apart.

| | Longest polls | p99 | p99.9 |
|---|--:|--:|--:|
| Before | 29 to 45 ms, one for each checkpoint | 8.0 ms | 38.7 ms |
| After | 5 to 10 ms | 7.2 ms | 13.3 ms |

A restart on that folder, with 1.2 GB kept, took 0.53 s.

## What is left

- A few steps still visit every log in one poll, for about 4 ms with 12,000: the choice of the longest tails, and the end of a sweep.
- Flushes share a lane with a checkpoint's syncs. On a volume of 30 MB a second one round can take 4 s, and writes are then refused.
- Runs of 12 s do not show that unbundling keeps up. Beyond its limits pieces go to their own files again, at the old rate.

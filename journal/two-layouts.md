# Written once, or sorted runs

**The problem.** An independent check of 0.4.0 found that a broker with 12,000 logs stores 30 MB a second of 1.6 KB batches, and 308 with 96 logs. Each log has files of its own, and a checkpoint
syncs them one after another. More threads and more open files gave 54. So logs must share files, and there are two ways to do that. [The last comparison](shared-log.md) had 400 logs at most, and did not meet this wall.

**The answer.** Either way removes the wall. They differ in what old data costs, and neither is enough alone. Keep the shared log as the store, and write again, from memory, only those logs that would outlive their file.

## What was built

One program of about 1,000 lines, apart from the broker. Commit `75e280bb` has it, and `3afc1cb3` takes it out. In the first, this makes the tables:

```sh
cargo build --release -p shoal-storage --example layouts
crates/storage/examples/layouts/compare.sh target/release/examples/layouts NEW_FOLDER floods    # or paced, volume, ...
```

In every layout writers wait for one sync of a *shared log*, whose files have 64 MiB. A checkpoint is one file and two syncs, however many logs there are.

| Layout | What becomes of the shared log |
|---|---|
| `once` | It is the store. A full file gets an index at its end, with 8 bytes for each batch, and none of that stays in memory. What is still live is copied out when the rest has expired. |
| `later` | The same, but files are read back and sorted into runs. That pauses while writers wait more than 30 ms. |
| `runs` | It is only for recovery, and its files are written over. Each 256 MiB is sorted in memory, and written as a *run*: one file with one sync, in which each log's batches lie together. Each retention time has its own runs. |
| `minority` | It is the store of the short-lived logs. The long-lived ones are also written as runs, from memory. This was not among the two that we set out to compare. |

There are 12,000 logs, and one in ten keeps its data for ever. With uneven traffic the n-th log gets an n-th of the first one's, which has a tenth of all. Reads go past the page cache.
Every batch that is read is checked for its checksum, log and number, and every log for its end. Four planted bugs each failed those checks: a wrong order, a live file removed, stale frames replayed, and a hole one byte too wide.

## Counts

These do not depend on the machine. Each is of 1,050 MB with even traffic. Uneven traffic writes the same.

| Batches of 200 B; 1.6 KB; 64 KB | `once` | `runs` |
|---|--:|--:|
| Bytes written for each byte stored | 1.04; 1.01; 1.00 | 2.00 |
| Reads for a MB of one log, with those of the index | 5,300; 980; 205 | 137; 135; 66 |
| The same for the busiest log, with uneven traffic | 10; 74; 14 | 0.1 |
| Bytes read for each byte of one log | 24; 5.1; 1.8 | 1.6; 1.5; 1.2 |
| Nine logs in ten expire: room held for each byte kept | 10 | 1.00 |
| The same after punching holes | 9.4; 3.2; 1.06 | |
| Or the copy that frees all: read, written, for each byte stored | 1.0, 0.1 | Nothing |
| The most that a restart reads, by design | About two files | Two runs: 512 MiB |

- **`later` writes what `runs` does, 2.01, and reads every byte back as well.** Its runs are the same. `minority` writes 1.11, frees room as `runs` does, and reads its short-lived logs as `once` does.
- **A run is only as good as its size for each log.** With 1.6 KB batches, runs of 64, 256 and 1,024 MiB take 532, 135 and 35 reads for a MB of one log, against 980 unsorted. Two reads in three are of the index, and could be cached.
  Their peak memory was 178, 467 and 1,111 MB. At 256 MiB a log has 22 KB in a run, so a cheap replay of one quiet log needs a second pass, and a third write.
- **Runs must be parted by retention time.** Mixed ones held ten times what was kept, as `once` does, and needed the same copy.

## Rates

On a busy machine, in one run each with 1.6 KB batches, `once` stored 603 MB a second and `runs` 387, where `fio` wrote 859. They restarted in 61 and 578 ms.
Eight readers, each with a log of its own, got 89 and 404 MB a second together. All logs in the files' order came at 711 and 833.

## A slow volume decides it

The program can queue its reads and writes behind a model of a cloud's volume: 125 MB and 3,000 operations a second, for reads and writes together, and 1 ms for a sync. The files were in memory, on a busy machine.
2,000 logs were offered 80 MB a second for 30 s, with runs of 128 MiB. Short-lived data expired after 400 MB, so 600 MB were live at the end. Each layout ran three times, in turn.

| | Stored, MB/s | p99 | Written; read, for each byte | Most room held | The most that it can sustain, by arithmetic |
|---|--:|--:|--:|--:|--:|
| `once` | 80 | 16, 18, 18 ms | 1.04; 0.39 | **1,700 MB, and growing** | 125 / 2.1 = 59 |
| `later` | 80 | 17, 18, 18 ms | 1.10; 0.43 | **1,580 MB, and growing** | 125 / 3 = 42, to sort everything |
| `runs` | **59 to 60** | **9.4, 9.6, 10.1 s** | 1.95; 0 | 860 MB | 125 / 2 = 62 |
| `minority` | 80 | 15, 16, 22 ms | 1.11; 0 | 780 MB | 125 / 1.11 = 113 |

**The first two rows look well to writers, and would fill the disk.** To free a file they must read it, and the volume has 45 MB a second to spare. Reading only the live tenth would take 5,000 operations a second.
In single runs `once` about kept up at 55 MB a second, `later` at 38, and `runs` at 55, each with a p99 of 10 to 12 ms.

`minority` then ran once for ten minutes: 80 MB a second, a p99 of 17 ms, no wait over 36 ms, and 179 MB of memory. It held at most 5,333 MB, where 5,160 were live.
Its price is the replay of one short-lived log: 3.4 MB a second on that volume, for a reader with one read under way. All logs together were read at 114.

## The choice

1. **Write once, and let the shared log be the store.** Only that fits a disk whose bytes are short. It also needs the least memory and the shortest restart.
2. **Choose what to write twice while it is still in memory.** A log that will outlive its neighbours, such as a compacted one, should never be pointed to in a shared file. Then files expire whole, and nothing is read back.
3. **Sorting from the disk is for time that the disk has to spare,** and for a retention time that changes. Nothing that writers or free room depend on may wait for it.
4. **Punch no holes.** They free little of small batches. And on a disk that discards, 42,000 holes in a gigabyte took 59 s, where the copy took 1.9 s (one run each, on a busy machine).

## Wrong guesses

- **That sorting later would take care of retention.** It does so only below a third of the disk's rate, and a short run hides that: writers' waits stay low while the room grows.
- **That sorting fell behind on the volume only because it paused too readily.** At first it paused when writers waited 10 ms, and read 0.17 to 0.24 for each byte stored. With 30 ms it took nearly all that was spare, and still fell behind.

## Not shown

- The program has no network, replication, producer state, compaction or erasure, and its logs are numbered densely. Its rates are ceilings for a broker.
- Its restart follows a stop between two frames. It was given no power cut and no torn write.
- There were two retention times, and the long one had a tenth of the bytes. With halves, `minority` would write 1.5. A shared log for each retention time would write 1.0, for more syncs, and was not built.
- The copy in `once` reads whole files. With batches of 64 KB it could read only the live tenth.
- The volume is a model. One that counts reads and writes apart would favour `once` and `later`.

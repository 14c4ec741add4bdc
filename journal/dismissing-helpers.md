# Helpers go on trial

## The problem

The guard had `many-logs` at 1.7 times 0.4.0's CPU, and we had put that down to 0.4.0's fuller batches. A profile by thread showed another cause. A burst, such as a checkpoint, brings I/O threads and then sends the deciders away.
They went once all threads together took under 0.8 and 0.7 of a core, since "without the hand-overs it needs less still". It needs **a third less,** so a load that fits one thread with room to spare kept its helpers for ever.

## What we built

What one thread would need cannot be read off the helpers, so they go on trial, under 1.2 cores (`server/src/data/dismissal.rs`). If they are needed again within half a second, the next trial waits for a load that is 15% lighter,
or for 15 s, which doubles up to ten minutes. They come as quickly as before.

| Option | Verdict |
|---|---|
| A higher fixed threshold | Not built. The overhead is 4% for a heavy load and 50% for this one, so the heavy one would lose its helpers several times a second. |
| Hiring later | Not built. A broker that has stood still needs help at once. |

## What it gains

Three brokers on five shared cores, with 12,000 logs and 4,000 records of 1.5 KB a second each, in turn. [The method](resting-between-syncs.md#how-it-was-measured) is the same.

| | CPU a record, µs | Of it, deciders' and the WAL's threads | Context switches | Median, ms | p99 |
|---|--:|--:|--:|--:|--:|
| 0.4.0 | 239, 226, 233 | 3, 1, 1 | 1.6, 2.1, 2.1 | 17, 15, 15 | 30, 33, 26 |
| Before | 314, 272, 270 | 135, 129, 118 | 2.6, 2.9, 2.4 | 22, 15, 20 | 86, 37, 77 |
| On trial | 190, 209, 213 | 8, 6, 10 | 0.9, 0.9, 0.9 | 13, 14, 16 | 224, 74, 95 |

The third figures are from other minutes. **The p99 is no better, and perhaps worse:** single calls stalled for up to 46 ms there. A load that needs between 0.9 and 1.2 cores pays for each failed trial with about a tenth of a second on a full thread.
**That was not timed:** the machine was too crowded to hold a broker at that load. Nor was the guard run, which needs a quiet one.

## One of the bursts

Each second, every decider but the first added up what an erasure would copy, over all its logs in one poll, and copied a batch out of each on the way. The sweep now does that as it goes, 512 logs at a time.
In 14 s of three brokers with 12,000 logs, a profile had 354 ms of such polls, each of 6 to 14 ms, and now has 7. Passes of 6 to 9 ms remain, for shared files and for the size of the logs.

## Hiring on a starved machine

A data thread that waits for a core finds a crowd after each wait, and so hires. Three brokers on two or three crowded cores took 21,000 one-record writes a second from 1,000 producers, in debug builds and in turn.

| | CPU a record, µs | Median, ms | p99 |
|---|--:|--:|--:|
| As it is | 63, 65 | 43, 46 | 115, 116 |
| No crowd ever hires | 50, 42 | 38, 44 | 82, 135 |
| As it is, in other minutes | 43, 63, 48 | 127, 39, 19 | 306, 81, 40 |
| A starved thread needs a crowd of 256 (`98253b330`) | 49, 57, 42 | 96, 70, 28 | 320, 164, 67 |
| As it is, on two cores | 63, 71, 63, 53 | 8, 12, 6, 7 | 58, 42, 17, 56 |
| A crowd of 256 | 54, 59, 56, 59 | 7, 9, 7, 11 | 77, 74, 31, 55 |

**We had guessed that such threads only add wake-ups.** They do cost up to a third more CPU. But without them the p99 was longer in six of seven pairs, probably since two threads get more of a shared core than one. So that commit was reverted.
The machine had a load of 70, so all of this is weak.

# Compaction in slices, beside the old segments

The first design was all reasoning. [The second](#one-copy-however-many-keys) replaced its map of keys, and made the half a config.

- **It shares the lane that flushes tails,** so a pass goes one megabyte a job. A thread of its own would cost every idle broker.
- **It writes new files and swaps them in memory.** The old ones go after the next checkpoint. A crash, a truncation or a full disk
  just abandons the pass, so it needs no journal record and no rename. The price is room for a second copy of the log's live records.
- **The map holds whole keys,** up to 16 MB, where Kafka holds their MD5. A collision there deletes another key's last value.
- **A tombstone's life counts from the pass that removed its values,** not from its own timestamp, which the client chooses. The log
  remembers up to 16 such passes. Keeping that time on the segment fails when segments merge: it would be renewed for ever.
  Only the leader's count decides, and its followers [purge when told](deletion.md).
- **Some batches stay even when empty:** the last of a pass, which brings readers and followers to the end, and those that the
  producer state remembers, so that a replica built from this log recognises the same retries.
- **A pass waits until half of the log is new,** as in Kafka, unless the clean part is under a megabyte.

## One copy, however many keys

**The problem.** An independent check measured it. The map held 233,000 keys, and each pass copied the whole clean part again. Ten million keys cost 19 GB of writes, and the passes stopped with 12% of the old values removed,
since by then less than half of the log was new.

| Option | Verdict, by reasoning |
|---|---|
| A larger map, as Kafka's 128 MB | Still quadratic, from 5 million keys on, and it doubles a broker's memory. |
| Sorted runs on disk, and a merge | It sorts what needs no order, and a few hot keys would fill runs unless a map stood before them anyway. |
| **647 small maps, each spilled when full and read back by itself** | Chosen. Keys that fit need no file, and hot keys stay in memory. |
| A compressed bitmap of the offsets that go | Random inserts are slow, and a thin log costs two bytes for each. |
| **A bit for each record, by its number in its segment** | Chosen. A miscount would drop the wrong record, so the copy asserts that it counts as the first reading did. |
| A quicker hash than BLAKE3 | It needs a secret, or a user who chooses keys could delete another's value. The store has no randomness. BLAKE3 took 15% of a pass. |

Records of earlier passes are only checked against the new keys, so a few changes to a huge log spill nothing. The bits tell which segments lose a record before any is copied. The others stay, unless they are small:
merging those only with later ones of similar size keeps their number logarithmic. The scratch file has checksums, since a flipped bit there would cost a record.

Markers of transactions replace nothing and are not replaced. Aborted batches will need a line in `Plan::lets_replace`, as records that were given up have.

**What each step gained,** on a busy machine, with `yardstick/backlog`:

| Step | Before | After |
|---|--:|--:|
| One copy: 10 million uneven keys in any order | 17,750 MB written, 58% removed | 1,155 MB, all |
| Segments left alone: 10 million keys in two rounds | The copy would add 680 MB | 480 MB, which is the scratch file |
| Looking up 256 keys in a row, with the records' decoding inlined: 3 million keys, two runs each | 3.8 and 3.5 s of processor | 2.1 and 2.4 s |

[The table of old data](backlog-table.md#compaction) has the figures. Before, 10 million uneven keys took 109 s. In two rounds they took 105 s, and now 8.2 s beside 56 s for Kafka, in single runs.

**Wrong guesses.**

- The first row of the rig flattered us. With each key written once in each of two rounds, the first half of the log goes whole and the second loses nothing, so nothing is copied. `compact-mixed` has old values in every segment.
- Each stage began with a job of its own, so a tiny log took six jobs where it had taken two. A script with a disk of 700 ms a job then saw its broker demoted. A job now goes on through the stages until its slice is spent.
- Hashing was expected to be the cost. Cache misses in the maps were twice that.

## Half of Kafka's time

A million keys took 0.6 of Kafka's time. In a profile of all three brokers, look-ups in the 647 maps were 19%, BLAKE3 19%, reading 15% and writing 7%. For a third of the pass its thread waited for the disk.

| Step, in turn on a busy machine | Before | After |
|---|--:|--:|
| A bucket is a list, and is freed of repeats only when full, in one map that stays in the cache: seconds of processor | 1.36, 2.17, 1.29 | 1.35, 1.00, 1.06 |
| The device reads three slices ahead, while no writer would wait behind them: seconds | 1.34, 1.69, 1.53 | 0.92, 1.22, 1.08 |

The scratch file was the one write of old data that took no [turns](sparing-writers.md). It now does, which was not timed alone. We left BLAKE3, for the reason above, and the waits for writes, since a pile of them would meet the next writer.

Up to a second of the earlier figures was the wait for the next sweep, where Kafka's timer had been shortened to 100 ms. The row now times both from their first read. That is no gain of the broker's.

## A leader that owes a pass

Its readers waited for the whole pass, 19 s with 3 million keys. Serving them through a filter would need the tombstones first, and so a reading of all that is new: half the wait, for a second way to read.
Giving the tombstones a new life instead would change [the protocol](bugs/compacted-value-returns.md), and fails once any are purged. So the controller now gives such a replica no leadership that another could take, and its pass begins after 50 ms and ahead of others.
With 3 million keys, the quicker pass alone left a wait of 2.2 to 2.8 s. With the controller's rule, leadership returns after 4.3 s and a reader waits 0.02 s. **If no other replica can lead, readers still wait for the pass.**

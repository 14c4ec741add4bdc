# Erasing what is deleted

## The problem

An independent check deleted a topic and still found its records in the data folder. They stayed in the write-ahead log until other traffic overwrote them, which on an
idle cluster is never. Reading the store showed five more places:

| Place | Why they stayed |
|---|---|
| A checkpoint | It carries short tails, and an idle broker takes no new one. |
| Behind a checkpoint's end | A shorter one is written over a longer one. |
| Shared files | One goes only when no segment points into it. The newest never went. |
| A log's first segment | It was copied only if over half was deleted, and a batch with the start inside it stayed whole. |
| Behind a truncation | The batches are only hidden, and may be twins of records that are deleted later. |

## Options

**The journal.** Cutting the freed file, or punching it, is quickest. But writers would pay for growing it again, at three times the cost of a sync, and a full
disk might not give the room back. So it is overwritten with zeros, as steps of the checkpoint that frees it. Only the part that was used is.

**Shared files** are the hard part. All of this table is reasoning.

| Option | Why not |
|---|---|
| Punch out the batches of a dead segment | A shared frame also holds stale copies of small batches, to which nothing points. The edges of a batch share blocks with live ones, and nothing that a checkpoint names may be overwritten. |
| Note which logs are in which file, and copy only those files | The groups' topic is in nearly every frame, and is compacted all the time. So nearly every file would be on the list. |
| Keep small batches out of shared frames | A second write and sync for each frame, on the path that matters most. |
| **Copy every segment that points into any shared file of the time** | Chosen. The copy existed already, and no byte is copied twice. |

**The deadline.** That copy undoes what sharing saves, for all data that lives long enough. The target keeps 36 hours of 5 GB a second. A deadline of a day would have it
written twice. With 7 days an erasure waits 2.3 days between choosing its files and copying, and retention has taken them all. Where more is kept, the copying is bounded by
the disk's size over that time: 50 MB a second for 10 TB, and never more than is written. `file.delete.delay.ms` was the natural name, but its default is a minute, and shared files belong to no topic.

A small cluster should not wait for days, so an erasure begins as soon as it costs no more than 1 MB for each second since the oldest deletion. A fixed short period for the journal and a long one for the
rest would have been two mechanisms.

## What nearly went wrong

- **A wiped journal looked young.** A start tells that it has lost its checkpoint by the numbers of old frames. So the first block keeps a number.
- **Each erasure closed the segment that it copied.** With a deletion every minute, a log with an occasional large batch would have gained 1,440 segments a day. The copy is now open in its place.
- **An erasure copied one segment for ever.** Its log had been removed and begun anew, so it never reached the start that had been noted. The random test found this; the first two were found by reading.
- **One file was wiped twice, and the other never.** At first one checkpoint wiped before the copying, and one after it. The files take turns, so an ordinary checkpoint between them spoilt that. The store's tests
  and 200 seeds passed, and 3 of the next 500 did not. Both wipes now come first, and go by name.

## What it costs while it runs

Three brokers on one disk erased a record beside 1 GB each in 9.7 s, for 3.3 s of processor a GB. Other writers' p99 was 54 ms meanwhile, and 20 ms before: one run of the row `erase`, on a busy machine.
The copy is paced only by its slices, as compaction is, beside which that p99 went from 29 to 50 ms. Commit `fd8b79d0` rests between slices for as long as the deadline allows. It passed the tests of the store, but its gain was not measured, and it is reverted.

## Tests

`erasure.rs` of the store searches every file for values, after random deletions, and with a power cut at every disk call. `retention.rs` of the tests on real processes uses `grep`.
Every seed of the simulator erases throughout. At its audit one disk loses power, runs idle until the deadline, and is searched for batches that its logs do not serve.
The planted bugs are `journal-is-not-wiped`, `wipe-hits-the-live-journal`, `checkpoint-is-not-padded`, `restart-forgets-an-erasure` and `erasure-spares-the-open-shared-file`.

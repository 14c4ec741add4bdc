# Several stores share one WAL, behind one short lock

**The problem.** Each of a broker's [deciders](deciders.md) needs a `Store` with only its own partitions. But one sync must still serve them all, and a folder
must not depend on how many there are. [Shards with a WAL each](sharding.md) had multiplied the syncs.

## What was built

**A folder is recovered by one store, which is then split.** So recovery is the code that it was, no format has changed, and a new count at a restart is no special case.
The split deals out the logs, and also what a start on a full disk has left unwritten.

**A change costs no lock.** It is encoded into the store's own *part*, which the store hands in at the end of its turn. A frame is the count of entries, and then the parts.
Once synced, each part goes back to its store, which notes the spots, frees the batches and uses the memory again.

**The stores meet under one lock,** a few times in a turn (`store/common.rs`). Each says what it holds, reads its news, and takes a copy of what it decides by. The driver carries only wake-ups.
The first store, the *keeper*, does what a folder needs once. A store that tells itself something acts at once, so a lone one runs the same code and waits for nothing.

**A checkpoint has one border in the WAL.** All stores drain their tails, and then each *joins* in a turn of its own. What it hands in after that is held until the last has joined.
That is the only time when a writer waits for another store, so joining waits for nothing: not for a round, nor for room.

| Of the folder | How several stores do it |
|---|---|
| The checkpoint's file, the memo, wiping and cutting the WAL | The keeper, once every store has handed it its logs and has written their pieces |
| Segments | Each store has rounds of its own, in the one background lane |
| Bundles | One for all. A store bundles nothing between its joining and the border. The keeper unbundles. |
| Shared files | Each store has a claim, which it releases once the WAL has its deletion. Waste is judged on the sums. |
| Erasure | The keeper leads, and every store copies: a file with one store's deleted records may be kept by another's segments. |
| Compaction, setting aside | One store at a time, in the order of asking. Passes would only share one lane, and take more memory and room. |
| Scrub | Side by side, at one slowest pace. The store that is furthest behind leaves the bookmark. |
| Room, a full disk, congestion | From the sums, so all stores agree. Each supposes that the others have taken in as much in this turn as it has. |
| Stalls | One set of timers |
| Memory for tails, cached batches and repeated loads | An even part, or else all that the others leave. So one hot partition has as much as it had. |
| Producers | The tier is chosen on the sums. A store evicts if it has at least the mean of that tier. |
| Numbers of files, open files | One counter, and one disk |

## What it costs

1,000 logs, 80 MB in batches of 1 KB, on the simulated disk (`together::several_stores_sync_and_write_about_as_much_as_one`):

| Stores | Syncs | Bytes written |
|--:|--:|--:|
| 1 | 667 | 247,837,855 |
| 4 | 668 | 247,816,644 |

## Also weighed

| Option | |
|---|---|
| [A WAL machine with messages](wal-pipeline.md#for-several-deciders) | A part and its answer would each cross the front. Room, erasure and shared files need the sums too, and each would have been a protocol for the driver. |
| The WAL takes the parts itself, from behind a lock for each store | One buffer for each store and frame, but a fence after every batch's copy. Not built. |
| One lock for every change | The copy of each batch would be under it. Not built. |
| Stopping all deciders for a checkpoint | No border would be needed. But one thread would flush all last tails, and the driver would have to know when. |
| One background queue for all | Each piece would take the lock, and each round's end would wake every store. |

## What the tests found

The 236 tests of one store also run on one to four, with the count and the deal changing at every start (`tests/stores`). A store there has a turn only when it is called, woken or due,
so a lost wake-up fails. None lost or kept a record wrongly on the first build. Three guesses were wrong, all of the kind "each store can keep its own":

- **The growth of the buffer of loads,** divided evenly: four consumers that trail each other in one log read four times as much as one, where they had shared their loads.
- **The lifetime that most bytes have:** a topic that is alone in its store is always the majority there.
- **The count of files that are written without a bundle:** each store's join cleared its own, and later ones began again.

**One store had a flaw too.** Batches that were flushed while a round ran counted as written when that round ended. Only a transfer and a replacement flushed at such a time.
A read could then have found them missing, and taken that for damage until it read again. We did not see that in a broker. Joining made it common, and now a flush arrives with its own round.

The naive twin now asks for a prefix of *each store's* changes, which with one store is what it asked before. One test of a full disk waits three seconds longer,
but only with several stores: there less had been written twice, and it was still being copied out.

Ten planted bugs are caught by `together::` and `sharing::`. One at first was not, an erasure that waits for only one store, and has a test of its own now.

## A cheaper append with 12,000 logs: tried, and not kept

The goal was 300 MB a second of 1.6 KB batches from one deciding thread, which needs half its time for each. **That was missed, and nothing here went in.** The deciders' profile is flat:
copies 7%, four functions that fetch ahead or meet a partition cold 22%, and nothing else over 3%. The review that follows each write is about a tenth in all.

Commit 13c56604 has the trials behind switches. Two deciders on their own threads, 20,000 requests a second, in memory, four rounds in turn. The machine had three times as much work as cores, so
the times are twice the usual ones, and the rows' ranges overlap.

| | The deciders' µs a request | Mean | Mean memory, MB |
|---|---|--:|--:|
| As it is | 14.3, 16.0, 16.8, 18.2 | 16.3 | 365 |
| Partitions are fetched ahead of their saved high watermarks, and a review touches no epochs | 14.7, 16.5, 17.0, 16.4 | 16.2 | 356 |
| That, and a batch of 1 KB or more is copied neither into the tail nor into the part | 14.0, 14.6, 16.0, 14.3 | 14.7 | 345 |
| Only huge pages (`MIMALLOC_ALLOW_THP=2`) | 13.5, 12.0, 13.5, 15.0 | 13.5 | 451 |

- Without the copies the store alone (`examples/load.rs`, which makes its own batches) took 5 to 9% *more* CPU, and 90 to 160 MB less memory. What it costs readers, who would get a piece for each batch, was not measured.
- Huge pages gain most, which fits a profile that lies in prefetches: we suppose that those wait for the page tables. They could be turned on only beyond the first 64 MB of the heap, so that a light broker pays nothing.
  But a fault may then wait for the kernel to compact memory, and that needs a p99 on a machine whose page cache is full.

## What is left

- A start replays on one thread.
- All stores' rounds share one background thread. In one run it took 0.76 of a core at 370 MB a second, so it is the next limit wherever bytes are written twice.
- A store whose thread is held up just as a checkpoint begins holds up the others' writes as long.
- A compaction that readers wait for may queue behind one pass of every other store.
- Each store counts uptime by itself, and a checkpoint keeps the greatest. They differ only if the wall clock is set back and forth between two readings of the date.
- Each store has a buffer of loads of its own, of up to 16 MB before any growth, and up to four repairs.

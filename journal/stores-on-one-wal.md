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
| 1 | 667 | 254,850,207 |
| 4 | 668 | 254,838,920 |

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
so a lost wake-up fails. No crash, damage or erasure test failed on the first build. Three guesses were wrong, all of the kind "each store can keep its own":

- **The growth of the buffer of loads,** divided evenly: four consumers that trail each other in one log read it 16 times, not 4.
- **The lifetime that most bytes have:** a topic that is alone in its store is always the majority there.
- **The count of files that are written without a bundle:** each store's join cleared its own, and later ones began again.

**One store had a flaw too.** Batches that were flushed while a round ran counted as written when that round ended. Only a transfer and a replacement flushed at such a time.
A read could then have found them missing, and taken that for damage until it read again. We did not see that in a broker. Joining made it common, and now a flush arrives with its own round.

Ten planted bugs are caught by `together::` and `sharing::`. One at first was not, an erasure that waits for only one store, and has a test of its own now.

## What is left

- A start replays on one thread.
- All stores' rounds share one background thread.
- A store whose thread is held up just as a checkpoint begins holds up the others' writes as long.
- A compaction that readers wait for may queue behind one pass of every other store.
- Each store counts uptime by itself, and a checkpoint keeps the greatest. They differ only if the wall clock is set back and forth between two readings of the date.
- Each store has a buffer of loads of its own, of up to 16 MB before any growth, and up to four repairs.

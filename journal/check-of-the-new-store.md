# A check of bundles and the queued write-ahead log

Someone who wrote none of it ran the store that has bundles, shared medium batches and queued writes, as real processes. The full notes and the script were not kept, so this is a summary.

- 9.2 million batches went through 87 power cuts. Nothing was lost, and nothing was answered wrongly.
- The load was mostly Shoal's own generator. A separate record of 2.6 million acknowledgements of stock clients also found no loss, but it was made before the last changes to the write path.
- Two leads were left: `shoal_unerased_seconds` read 0 during a start, and the write-ahead log grew without bound while writes to segments crawled. [The first was a bug](bugs/unerased-seconds-is-zero-during-a-start.md), and [the second did not repeat](sharing-a-slow-disk.md#the-wal-has-a-bound-while-segments-crawl).

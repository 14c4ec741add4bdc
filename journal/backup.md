# Online backups

The only backup was a copy of every data folder. It needs three times the room, a stop or a snapshot of every machine, and a cluster of the same shape. A drill
from such copies once joined production. The new one is [the mirror](mirror.md) with a store at one end: the flow, the plan for topics and rights, and the
commits are the same code, and a restore is a mirror that is promoted when it has caught up. So it can be interrupted, refuses producers until it is whole, and
leaves the new cluster its own identity.

| Option | |
|---|---|
| Brokers upload their segments, as for tiered topics | No records cross a client. But it covers only what has been flushed, knows nothing of compacted topics, and ties a backup to the storage format. |
| One object for each partition | 40,000 objects a backup, nearly all tiny. |
| **One object for each round of a lane, and a manifest** | Up to 16 MiB of many partitions' batches, in Kafka's format. The manifest lists each partition's extents with a checksum, since a batch's own does not cover its offset. |

The manifest is written last, so there is no partial backup. The next one begins as a copy of it, and the flow's usual comparison of the last batch shows whether
the cluster still has the same history.

Two things about compaction were not in the first plan:

- A copy that stops at a fixed end can lose a key altogether, if compaction removes its value for one that lies beyond that end. So whenever a read has gaps, the goal
  moves to the end that the same response told. The tail of a log has no gaps, so this ends under any load.
- A backup that goes on from last week's would miss the tombstones that were purged meanwhile. Compacted topics are copied whole each time.

One folder takes one cluster's backups. Otherwise the hourly job would back up the new, empty cluster before the restore, that backup would be the newest, and
`--keep` would go on to delete the good ones.

An independent trial found that a job with `--topics` and `--keep` deleted the whole backups in the same folder, which is now refused. It also found that a store which takes no writes
was not named for 45 s, and that a folder with credentials was open to every user of the machine.

## What it does not give

Its partitions at first ended at different instants. [They no longer do](whole-transactions.md).

The manifest is one JSON document, with about 100 bytes for each extent, and is held in memory. That is about 10 MB for a terabyte in large partitions, and 4 MB more for each
backup of 40,000 busy partitions until retention takes its extents. These figures are reckoned, not measured. A restore reads each extent with a request of its own.

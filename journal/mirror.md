# A mirror that keeps every offset

A new user's verdict was "I would not move". MirrorMaker 2 gives records new offsets and translates commits roughly: a group that was 18,000 behind arrived
27,431 behind. It also leaves out what topics inherit, and nothing says whether the copy is whole. `shoal mirror` is the answer, and
[backups](backup.md) are the same machinery with a store at one end.

## Where it runs

| Option | |
|---|---|
| In the brokers, as a follower of the source | No process to run, and one hop fewer. But the data thread would need a Kafka client with TLS and SASL, the source's password would lie in the metadata, and the simulator would need a Kafka. A fault in it would strike a broker. |
| **A client, and a small feature in the broker** | It can be killed at will, and a store is just another end. It costs one more copy of each byte. |

The broker's part is a record in the metadata (`metadata/src/mirror.rs`) and one kind of write. A topic config was the first plan for the mark. It was
dropped before it was built: a tool that replaces all configs would have promoted a topic by accident, and MirrorMaker would have copied the mark onwards.

## No state but the log

A mirror's write is Produce with a tagged field: the offset at which the log must end. It is refused whole otherwise. That is all that makes a retry, a late
request and a second mirror harmless, so there is no producer id, checkpoint file or lease. As it is Produce, it passes the same gates and quotas as any write.

A softer rule was considered, which passes over batches that the log has and appends the rest. It saves one round trip after a lost answer, and it takes any
record at that offset for the source's. The strict rule sends every failure down the path of a fresh start: ask the sink where it ends, read the source's
batch there again, compare, go on.

That comparison is also how a source that has lost records is found. Each fetch names the source's leader epoch, so that no election passes unseen. Kafka's own
way, OffsetForLeaderEpoch, would need the source's epoch of the last batch, which the copy does not keep. The comparison sees only the last batch, and nothing
if compaction or retention has removed that. The mirror never cuts its copy, which may be all that is left of those records.

The broker checks headers and checksums, and opens no batch. Every reader of records in the broker already passes over what it cannot decode, and a batch that
Kafka took must not be refused for one of Shoal's own limits.

## Leader epochs

Java's consumer ignores metadata with a lower epoch than it has seen, even in a commit. And after each change of leader it asks where its position's epoch
ended, and goes back if that is earlier. With epochs of its own from zero, a copy would leave such a consumer silent, or make it repeat.

| Option | |
|---|---|
| Keep the source's epochs in the batches | Replicas find where they part by those, and the copy has elections of its own. |
| Commit without an epoch | Enough for consumers that restart, but not for one that keeps running, nor for what that one commits. |
| **Begin above the source** | The first epoch is 100,000 above both the source's highest and [the date's](histories.md), and rises again if the source gets there. Any lower epoch is the source's. |

While a topic is mirrored, no epoch has ended, and a fetch beyond the end waits. So a consumer may move first and be ahead of the copy. A promotion is a new epoch
in every partition, and all lower ones end there. That also fences the mirror, and tells a consumer that was ahead of a standby where to go back to.

Copied commits have epoch zero, which marks them without any state: one with another epoch is a consumer's own, and is never overwritten. They were at first
held down to the copy's end. That would have made a group that moves during the first copy repeat records, so now only a forced promotion takes them back.

## Transactions and producers

| Option | |
|---|---|
| Read only committed records, and strip the transactions | No open transaction and no foreign producer ever reaches the copy. But a default consumer would see other records than before, the copy would stall behind any open transaction, and a running producer's retry would not be recognised. |
| **Copy bytes, markers included** | The log learns producers and transactions from the batches, as a follower does. |

A leader's abort of transactions that no coordinator knows is off while a topic is mirrored, and ends what a forced promotion leaves open.

Reading the new compaction with a mirror in mind showed a loss before any test did. It purged commit markers and left their records flagged, since replicas
know how far a log is purged. A copy made by Fetch does not, and that producer's next abort would have dropped committed records. A marker now stays as long as
its records do, as in Kafka.

Kafka's producer ids lie below 2³², where Shoal gives out none. Two Shoals can give out the same id, if the user, the broker's ordinal and a count from a random
31-bit start all agree. With 10,000 producers from one run on each side, that is about one move in 100,000, and matters only if both write to one partition
before the old id expires. Each cluster now [has a range of its own](bugs/mirrored-producer-ids-collide.md).

## What only a comparison shows

A mirror that is away for longer than `delete.retention.ms` misses tombstones, and the copy keeps those keys for ever. No offset shows that. `verify` therefore
compares each key's last value, and `promote` does so for every compacted topic. The first design kept only the keys of records that one side lacked. It missed
a tombstone that one side alone had for a value that both had, so it now keeps every key, in about 60 bytes.

For the same reason a mirrored topic has no retention of its own, and follows its source's start. Shoal deletes a quiet log batch by batch and Kafka by
segments, so the copy would have lacked records that a slow consumer could still read at the source.

ACLs and users are merged three ways: what is new is added, and only what this run has seen go at the source is removed. Making the target equal would
delete the mirror's own rights.

## What the tests found

- Kafka brought back deleted records after `kill -9`, since it saves a log's start only once a minute. `verify` reported it, and the guide now says so.
- After a look at the groups had waited 15 s for a restarting Kafka, the mirror rested for four times as long, and commits fell 30 s behind. The rest now goes by the quickest recent look.
- A consumer that had moved early blocked a promotion. Its library commits the epoch that it was given, so its commits looked copied, and the mirror would have
  put older ones over them. A first fix blamed the commit's metadata, and was wrong. The broker now gives epoch zero only to a mirror's commits.
- A copy whose answers were all lost, though its writes were stored, was given up as making no progress.
- Shoal leaves aborted batches out of a fetch, where Kafka lists them. So a partition with transactions is compared twice, once as each kind of consumer.
- The simulator's first audit read every replica's disk, and failed on a follower whose segment the storm had damaged unread. It now leaves such disks out, as the other audits do, and reads the log through Fetch as well.

## Speed

The goal was twice MirrorMaker 2. [The tables](#the-figures-of-030) follow. Against its stock settings the mirror is 7 times as fast, and 2.7 times with one-record batches. With 40 ms, a development build on a busy machine gave 167 MB a second against 9. Against a tuned one, timed without its start, the goal is met
only over a long link: 2.7 times with 40 ms, 1.26 times without delay, and 0.7 times with batches of one record.

- Without delay both copiers write three synced copies to the one disk that Kafka is read from, 1.3 GB a second for the mirror. That is probably the limit. It was not profiled.
- With one record to a batch, the brokers store and replicate 600,000 batches for the mirror, and a few thousand for MirrorMaker. Merging them would change producers' sequences and
  checksums, so it was not tried. These runs last 2 to 4 s, of which the mirror's start is a good part.
- Over 40 ms the first version gave 61 MB a second. Kafka's send buffer allows about 5 MB a second on a connection, and the busiest partition had one. It now reads a far
  source's partition as ranges of 512 KB that overlap a little (`mirror/src/cluster/ranges.rs`). On a loaded machine that alone took 61 to 119 MB a second, and 53 to 67
  with LZ4. Those were two runs each, and not in turn.
- Ranges at first began whenever a fetch was slow. Without delay that gave 129 MB a second where it had been 472, though the machine was also busier. A busy source makes
  every fetch slow, and more connections then only add overlap. They now need a round trip of 4 ms too.

Later, with one-record batches:

- Only one partition of a lane was read in ranges, and the others shared 512 KB a round. Each backlog now gets connections in proportion to its size, and groups and quotas are read beside the topics.
  Together that took 53 MB a second to 83 over 40 ms, and 114 to 133 without delay. The old and the new did not run in turn, and the brokers had changed too. Larger batches were not timed again.
- A third to a half of such a run passes before the first record. From there on the mirror gives 205 and 164, and MirrorMaker 193 and 82. Those spans last about a second.
- On a busy machine each batch costs each broker's data thread 2.4 µs, and no function has a tenth of that. To halve it, a run of batches would have to pass through the WAL and the links as one. That was not built.

### A larger backlog of tiny batches

We guessed that the short runs had mostly timed the mirror's start. With 3 million one-record batches (943 MB), on a shared machine, it gave 166 MB a second and the tuned MirrorMaker 169, in one run each. So the two are about level.
Each broker's data thread was busy for 3.2 of the 5.7 s, or 1.07 µs a batch. Twice MirrorMaker's rate would leave it 2.8 s in all. A small batch is also written twice by each of three brokers, which makes 1 GB a second on the one disk.

| Share of the data thread | |
|--:|---|
| 7% | Searching a producer's thousands of uncommitted batches |
| 7% | Flushing tails to segments |
| 4% | Copying batches into links' frames |
| 4% | Copying buffers as they grow |
| 2% | Fingerprints of evicted batches, most of which are dropped at once |

Most of that waits for memory, so we guessed next that less in flight would keep it in the cache (`7d63bbdb`, reverted). It did not. Each row is one run.

| In flight | A request | MB a second | Data thread, s |
|---|---|--:|--:|
| As before | 1 MB | 159 | 3.4 |
| As before | 256 KB | 156 | 3.8 |
| 24 MB | 1 MB | 140 | 3.3 |
| 12 MB | 256 KB | 122 | 3.7 |
| 8 MB | 64 KB | 124 | 3.2 |
| 8 MB | 1 MB | 103 | 4.0 |

`b7c57351` skips the search, the growth and the needless fingerprints. In the brokers' whole profile the search's function fell from 4.6 to 2.6%. The three were not timed apart, and together they are within the noise:
184, 231 and 241 MB a second against 184, 257 and 201, in turn and with the folders in memory. Twice a tuned MirrorMaker still needs runs of batches that pass through the WAL and the links as one, and so a new format.

### The figures of 0.3.0

MB of Kafka's log a second, as the median and range of three runs in turn, from three brokers of Kafka into three of Shoal. All are on one
machine of 32 cores, with one disk, and the keys are uneven.

| Batches | Round trip to Kafka | `shoal mirror` | MirrorMaker 2, tuned |
|---|--:|--:|--:|
| 16 KB, 2.3 GB in 24 partitions | none | 423 (358–430) | 336 (295–349) |
| | 40 ms | 309 (297–310) | 116 (115–117) |
| One record each, 190 MB in 96 partitions | none | 133 (131–137) | 193 (180–204) |
| | 40 ms | 83 (78–85) | 82 (74–84) |

The command is `cargo xtask mirror --seconds 15 --patience 9 --shapes full,one-record --copiers shoal,mm2-tuned`. The mirror is timed from its start to its exit, and MirrorMaker only from its first
record on, for 9 s at most. Tuned, it has twelve tasks and batches of 512 KB. It gains with tiny batches, since it merges them, and the mirror keeps each as it is.
Timed from its first record too, the mirror copied those at 205 (179–242), and at 164 (160–224) with the delay.

With its stock settings MirrorMaker is much slower. These are three runs in turn without delay, on 16 cores of a shared machine, with `--copiers shoal,mm2 --patience 8`.

| Batches | `shoal mirror` | MirrorMaker 2, stock |
|---|--:|--:|
| 16 KB, 1.2 GB | 280 (120–290) | 39 (35–40) |
| One record each, 250 MB | 129 (125–132) | 47 (42–50) |

`verify` read the 2.3 GB in under 5 s, and in 12 s with the delay.

## A false difference in a busy compacted topic

The test with Kafka failed once: under live writes `promote` said that a record was its key's last value only in the copy, and advised deleting the copy. The record lay about 100 offsets before the log's end, and
that test has Kafka compact every 100 ms. A value that one side lacks is excused by a later record of its key, and the comparison read the later records once, up to an end that it had asked for before. By reading the code,
compaction can remove that later record meanwhile, for one beyond that end. The comparison now reads on until the log did not grow during a reading, for 20 readings at most.

`mirror/src/verify/tests.rs` writes, copies and compacts between any two calls of a comparison. With one reading its seed 21 gives that very message. It also found a second cause, at seed 139:
a tombstone can come and go on both sides while the comparison runs. A difference now counts only if its record is still there afterwards.

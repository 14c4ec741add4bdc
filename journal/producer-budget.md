# One budget for all producer state

**The problem.** Each partition remembered up to 50,000 producers, and nothing bounded their sum. One batch from each of 49,000 ids in
each of 360 partitions took brokers to 2.4 GB. Once retention had removed those batches, a wiped broker could never be rebuilt: its leader
sent the state of all partitions in one frame of 132 MB. The link's limit is 128 MB, so the follower hung up, and they began again.

The old limit was also unsafe. A producer that it dropped could start anywhere, so its retry was stored twice without a word.

## Forgetting safely

A log that evicts producers keeps three bounds on all their batches: the highest id from each broker that gave ids out, the highest
epoch, and the latest first timestamp. A retry repeats all three fields of its original. So a batch from an unknown producer that exceeds
any bound is new, and is stored. That is the usual case: a quiet producer comes back, and notices nothing. Any other such batch is
refused. No clock is trusted, since the bounds are only what producers wrote. They last until those producers would have expired anyway.

Each replica evicts by itself and tells nobody, because eviction can only turn an answer into a refusal. A new replica is sent the bounds
with the rest of the state. Compaction keeps the emptied batches among which the evicted ones lie, so a replica that copies a compacted
log learns of them too.

**Which error.** Kafka has UNKNOWN_PRODUCER_ID for this, and it was our first choice. We put a proxy before one broker, which dropped the
answer to a stored batch, had its producer evicted, and gave the retry each error in turn.

| Error | Java 4.4.0 told the application | Copies in the log |
|---|---|--:|
| UNKNOWN_PRODUCER_ID | Success | 2 |
| OUT_OF_ORDER_SEQUENCE_NUMBER | Success | 2 |
| UNKNOWN_SERVER_ERROR | That the batch may or may not have been stored, in our words. Its next write succeeded. | 1 |

On the first two, Java takes a new epoch and renumbers the batch. So we give the third. With it librdkafka also failed the message, and the
one behind it, and the log had one copy.

| Option that lost, on reasoning alone | Why |
|---|---|
| Refuse new producers while the memory is full | Nothing is ever forgotten, but a flood then keeps every honest newcomer out. Followers cannot refuse at all. |
| Refuse every batch of a forgotten producer | Its first batch after a new epoch looks just like the retry of a first batch, and every quiet producer would see errors. |
| A Bloom filter of evicted ids | The flood that makes it necessary also saturates it. |
| Search the log for the producer's batches | It is exact, but one request could cost gigabytes of reading, and retention may have removed the answer. |

## Who gives way

Evicting the longest silent is wrong, since a flood makes everybody else look silent. Producers are ranked in five tiers by how many
batches they have written to the partition: 1, 2 to 3, 4 to 7, 8 to 15, and more. The lowest tier of the whole broker gives way first, from
the logs that hold most of it, and there the longest silent first. Each tier keeps a sixteenth of the budget, or busy producers that are gone
would shut newcomers out for two days. So steady producers are safe while they take up to two-thirds of the budget, unless the flood's ids
write sixteen batches each.

Within a tier and a log, the half whose batches are dated latest is spared. At first it was not. An independent check wrote with 160,000 producers
of one batch each, one of which had a clock 30 minutes ahead. Its eviction put the bound on timestamps into the future, and a quiet Java producer with a
right clock was then refused. Now the bound is never later than the tier's median, and a producer with a fast clock is remembered until the time
has caught up with it. That needs no clock of ours and no new state. Bounds for each range of ids would also have done, but grow with a flood.

Equal shares for each log would have been simpler. But with 6,000 replicas a share is 44 KB, and one partition with 4,000 steady producers needs 1.1 MB.

## Sending it

The message that restarts a follower now waits in the link's backlog, and is sent on credit, as old batches are. One log holds at most 16 MB of
state, which bounds that message. And a turn's messages are cut into frames at 8 MB, so no amount of talk can pass the link's limit.

## Figures

Three brokers on one busy machine, with their data in memory. `examples/flood.rs` wrote the batches. Then `retention.bytes=1` removed the older
ones, and one broker was wiped. The first row is a release build and the others are debug builds, so we give no rates.

| Load | Budget | State | Largest broker, at its peak | Checkpoint | Healthy again after |
|---|--:|--:|--:|--:|--:|
| 49,000 ids × 360 partitions, before | none | | 2,419 MB | 280 MB | not in 180 s |
| The same, now | 256 MB | 256 MB | 725 MB | 58 MB | 2 s or less |
| The same, with nothing evicted | 2 GB | 1,884 MB | 3,652 MB | 382 MB | 19 s |
| 10 steady producers × 6,000 partitions | 256 MB | 16 MB | 126 MB | 5 MB | 2 s or less |
| 4,000 producers of six batches × 400 partitions | 512 MB | 415 MB | 984 MB | 132 MB | 4 s |

The fourth row is the freight network on 20 brokers: 4,000 producers of 100 partitions each. On 300 it takes 1 MB. The last is the worst that
4,000 producers can do to 400 replicas, and needs the budget raised. A broker's peak is two to three times its state. We put that
down to the tables that change while a checkpoint encodes them, and so are copied.

## What else grows

We read every stored structure and every message between brokers for the same fault.

| State | Bound |
|---|---|
| Ids of expired producers | Was 16,384 entries in every log. Now within the budget, where the lists grow coarser. |
| Topics' names and settings, users and ACLs | Had none, and a broker that starts is sent them in one message of at most 256 MB. The controller now refuses to grow the metadata beyond 64 MB. |
| A journal frame | Closed at 8 MB, but producer state did not count towards that. It does now. |
| Checkpoints | One came every 15 s however large it was. One now also waits until the journal is a quarter the size of the producer state. |
| Events, the metadata log, the controller's inbox, generations of tombstones | Were bounded already. |
| Leader epochs | 16 bytes for each leader that wrote a record which is still kept. Left, since replicas need them to compare logs. |
| Segments | About 100 bytes of memory for each. Left: the disk and its inodes bound them, but a tiny `segment.bytes` makes many. |

## How it is tested

Seeds flood a cluster whose budget holds a few producers, so that steady ones are evicted too, in the middle of other faults.
`evicted-producer-is-taken-for-new` failed the sixth seed. A script catches `eviction-takes-steady-producers-first`, and a test of the
store `compaction-drops-evicted-batches`. A rebuild with more state than a real frame may hold takes minutes and gigabytes, so that was run only by hand.
A script does it with frames of 2 KB, and catches `a-turn-is-one-frame`.

A refusal is counted, and the broker puts on record in the metadata that it has made one in the last five minutes, so that any broker's status
names it. It does not end Healthy, because any writer can provoke one, and could then hold up every rolling restart.

## Limits

These are the limits of the first design. Since then the bounds [have a sequence too](bugs/evicted-retry-stored-twice.md), and [are kept for each user](bugs/forged-producers.md), which lifts some of them.

- After the error, a client may renumber the batches that were behind the refused one. Those are now refused too, [for ten epochs](bugs/evicted-retry-stored-twice.md).
- A client that gives a retry new timestamps defeats the third bound. Java and librdkafka did not.
- An evicted producer, or an old one that is new to the partition, gets the error needlessly if it dates its records before the latest evicted
  one. An epoch that is over ten higher, or a new id, ends that.
- Whoever may write to a partition can make up the highest id, epoch and timestamp, and have them evicted, by a flood that is dated ahead. Producers that are new to that partition
  are then refused until their timestamps pass the forged one, the bounds expire, or the topic is made anew. A batch's base timestamp
  could be any number, whatever its records said, so one burst did that for two days. It must now obey `message.timestamp.after.max.ms`,
  which makes it an hour. A topic with LogAppendTime has no such limit.
- We found no sound way to close that. An id has too few bits for a signature. Refusing ids that no broker gave out needs every broker's
  counter on record. And a replica that left implausible batches out of its bounds would store the retry of a client with a fast clock twice.

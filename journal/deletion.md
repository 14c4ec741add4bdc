# Deleting by agreement, on a date that most clocks share

## The problem

Each replica deleted by itself, on its own wall clock. Six short runs on real processes each lost something or brought
something back, while the status said Healthy:

- A follower's or a leader's clock jumped eight days ahead, and that replica erased every record.
- A backfill dated eight days ago was gone a second after it was acknowledged.
- One record dated twenty years ahead stopped retention.
- A replica that was away while a tombstone came and went served the deleted value again.
- A single copy lost its disk, took new writes from offset 0, and an old DeleteRecords removed them.

Reading for other uses of the wall clock found four more: the expiry of committed offsets, the life of a tombstone,
`min.compaction.lag.ms`, and LogAppendTime, where a slow clock makes a record look old to every replica. The simulator had
missed all this because its check excused an early deletion by as much as any clock had been wrong.

There are two questions here, and they have separate answers: what time it is, and who says what goes.

## What time it is

| Option | Why not |
|---|---|
| A partition's replicas each check the leader's decision by their own clock | A single copy has nobody to ask, and one slow clock stops retention. It does nothing for LogAppendTime or for refusing timestamps. |
| The controller writes the time into the metadata log | It is one machine's clock unless it asks the others first. It costs every broker a commit for each tick, and stops without a controller. |
| Only the monotonic clock, from the arrival | Kafka's users expect timestamps to count, and a rebuilt replica would start every record's life again. |
| **Each broker asks the voters, and takes what a majority agrees on** | Chosen. |

The date is agreed when a majority of the voters, and at least two clocks, lie within 2 s of each other. A plain median
of whoever answers would do against one wrong clock. But two voters can share a rack and its time service, and they may be
the first two of three to answer.

Without an agreement, as in a cluster of one, age is the broker's *uptime*: a counter in its write-ahead log that advances by
the lesser of what the wall clock and the monotonic clock say has passed. A lone broker cannot tell eight days of downtime
from a clock that is eight days ahead, so downtime does not count. We considered believing a jump slowly, and dropped it:
catching up at twice the speed still deletes a week's records after half a week.

A record's age goes by its timestamp, within two bounds that go by its arrival. It stays at least five minutes, and at most
its retention plus `message.timestamp.after.max.ms`. The second bound is what keeps a wrong clock or a wrong timestamp
from stopping retention. The grace period gives way to a shorter `retention.ms`, and to `retention.bytes`: whoever sets those
asks for it, and they are the way out of a full disk.

## Who says what goes

| Option | Why not |
|---|---|
| Every new start goes into the metadata log | With 40,000 partitions and short segments it is a steady stream that every broker applies. |
| A control record in the partition's own log | It takes an offset, which consumers of a topic without transactions do not expect, and a full follower takes no records. |
| Any replica deletes, and the others adopt the highest start | A follower that has not heard that retention was lengthened would delete for everybody. |
| **The leader decides, and tells its followers in their sessions** | Chosen. A partition in which nothing expires costs no message. |

The start moves on the followers first. The other order is simpler, but then one crash brings back records that a client has
seen deleted. Only an election among restarted replicas writes to the metadata log, and only if the winner's start is behind.

For tombstones we weighed holding every purge until all replicas have the tombstone. One dead broker would then keep deleted
keys for as long as it stays on record, and a restored disk would defeat it anyway. So each log remembers how far it is purged,
and a follower that ends before that is copied anew. A purge does wait for a follower that is being fed. Otherwise a rebuild that
takes longer than the time between two purges would start over for ever. Transaction markers can use the same cutoff.

A DeleteRecords now names a leader epoch, and covers no record of a later one, nor [of another history](settings-in-force.md#two-forced-elections).

## What it costs

- Comparing clocks: five small datagrams each way for every broker, every 2 s in a small cluster and every 30 s at 300 brokers.
- About five more bytes for each batch in the write-ahead log, and four more numbers in the opening of each session.
- A follower's segments do not end where its leader's do, so it could keep a whole segment for a few records. It now copies the
  rest of a segment that has been mostly deleted for a minute. It can still hold up to half a segment more than its leader.

## Wrong guesses

- **Asking the voters 50 times a second was thought to be nothing.** It took an idle cluster of 300 to 5,557 wake-ups a second,
  over the 5,500 that a test allows. It is now ten times, and a broker asks at once when its own two clocks part.
- **A follower being admitted with a deletion still on its way seemed too narrow to matter.** One seed in 20,000 found it. Nobody
  is now vouched for before it has confirmed the start.
- **A dead follower held up purging for good,** because its session stayed on record until it called again. Seeds passed, and
  so did the run on real processes that had shown the deleted key. Only a script that waited for the purge itself showed it.
- **A broker that had not yet heard any other clock accepted any timestamp,** and the first real test wrote a record of twenty years
  ahead in those milliseconds. It now gives a retriable error to a write that depends on the answer, for 3 s at most.
- **The first script for a slow rebuild could not fail,** as a planted bug showed: the whole log went in one round. The second
  failed with no bug planted, because a purge that was decided just before the rebuild began still overtook it. It is now called off.
- **A follower that is elected just after hearing of a purge** would have served a value and then removed its tombstone at once.
  It now compacts, and gives the tombstone a new life. This was found by reading, while thinking about a coordinator that loads its log.

## The planted bugs

| Bug | Caught by |
|---|---|
| `date-is-the-brokers-own` | Seed 57, three scripts, and a test on real processes |
| `follower-skips-a-tombstone` | Seed 725, a test on real processes, and two scripts, one of them of the groups' topic |
| `backfill-has-no-grace` | Seed 5, and a test of the store |
| `uptime-counts-a-jump`, `age-goes-by-a-guessed-date` | Two scripts each |
| `leader-deletes-first`, `election-forgets-a-deletion`, `purge-overtakes-a-rebuild` | One script each, and none of 2,000 seeds |
| `floor-covers-later-epochs` | A test on real processes. It got through the first, whose wiped disk had no old epoch left to mistake. |

## Left as it is

Each replica forgets silent producers by its own uptime, after one to two days. They need not agree, since each remembers for at
least as long as is promised. Certificates are checked against the machine's own clock, so a wrong one can keep a broker out, but
destroys nothing. The times in a broker's own log and in its traffic charts are its own too.

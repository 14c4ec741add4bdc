# A backup and a standby hold each transaction whole

## The problem

A backup read the groups' commits, and later each partition's end, and then copied a little past those ends. A transaction could so have its commit marker in one partition and be aborted in another,
and offsets did not agree with their output. The first test of that, with one loop of franz-go, restored 60 invoices for 20 billed trips.

## A backup

| Option | Verdict |
|---|---|
| Ends at which no transaction is open | Under load there are none. |
| Keep each producer's transactions up to a number, and turn later commit markers into aborts | Nobody waits. But a group does not keep which transaction made an offset. And coordinators that are asked at different times can give a transaction without the one whose output it read. |
| Read the ends twice, until no commit came between | Right, and it never ends under load. |
| **The same, while the coordinators hold commits back** | Chosen, and the only one built. |

Each shard answers with its epoch, the time at which it was loaded and a count of commits, once no commit has a marker under way. The backup reads groups and ends, and asks again as it ends the pause.
If all 50 answers are the same, every committed transaction had its markers and offsets before the reading, and no other had any. So the timer of the pause, a failover and a second backup can only make it try again.
A commit that waits is a late request, which [the protocol's model](transactions.md#the-model) has already, so no model was added. The seeds with transactions pause coordinators amid their other faults. They do not check a cut.

A cut at the backup's beginning would not last: compaction removes a value before it for one beyond it. So the backup copies first, cuts last, and copies the rest. If that rest has a gap, it cuts again.
This opened another hole, found by reading: a compacted partition now lies idle while others are copied, and could miss a tombstone. Compacted topics therefore come last, and one that has a gap after a tombstone's life begins again.

If no cut holds for 45 s, the backup is made with a warning. Failing was the other choice, and would leave a cluster without backups just when a partition is down.

## A forced promotion

Take a transaction that writes to partitions A and B, and another history in which it writes only to A. The mirror has copied A, with the commit marker, and nothing new of B. The standby has the same bytes in both histories.
In the second it must keep the records, which its consumers may have read, and in the first it has a part. So no rule at the promotion can be right. Markers' numbers do not help where B has some records either: they show that the
transaction committed, and not that B has all of it.

So the mirror must act beforehand. That was at first thought impossible too.

| Option | Verdict |
|---|---|
| Hold a marker until ends that were read after it are *copied* | Those ends lie beyond other held markers, so it deadlocks. |
| Go from cut to cut, and show consumers only the last | Kafka has no pause. The promotion would have to cut committed records off every replica. |
| Spool what is held in a topic at the target | Every transactional byte is written twice. |
| **Hold a marker until those ends are *read*** | Chosen, and the only one built (`mirror/src/whole`). |

All records of the transaction are then in the copy or in memory, and their producer's next marker in each partition shows them. They are written in steps, each marker after all its records. The source's own order is one that works, so nothing deadlocks.

The markers of one transaction still land apart. An open transaction in the copy does not show whether it is the one that has committed elsewhere or its producer's next, so the mirror first notes each round's *ties* in the target's metadata.
In the markers themselves they would cost no round trip, but the copy would differ from its source. A forced promotion seals the topics against any mirror, notes their ends, and adds the lacking markers.

Each link in a chain of transactions costs a write's round trip, and memory is bounded. So a backlog of over 1,000 steps or 256 MB is written as it comes, under a note that makes a forced promotion end with 1.
A partition that cannot be read is no backlog: all transactions wait for it, since any may have records there.

The seeds found two wrong guesses, both about Kafka's markers, which have no numbers. An open transaction behind one marker of a group need not be later than all of them, since the group may be two transactions.
And such a group must be parted at its longest pause, not by which records have been written.

## No work is skipped

Commits were copied as soon as they were read, so a group could arrive ahead of its output: a test with a slow mirror had offsets for invoices that the standby lacked.
A running group's commits now wait until the copy is stable up to the ends that the source had after them (`mirror/src/trailing.rs`). A group that has stopped does not wait, or it would repeat records if it moved during the first copy.
A transaction that is still open at the source 3 s later holds no commit up. That trusts that a transaction's markers come within 3 s of each other.
Both guesses were wrong, and [two commits](two-commits.md) have taken their place.

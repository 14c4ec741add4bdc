# A backup holds each transaction whole, and a standby cannot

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

| What the mirror could do beforehand | Why it was not built |
|---|---|
| Write a commit marker only after all the transaction's records | That cannot deadlock, but needs to know the records. Nothing in a log names a transaction's partitions, so the mirror would have to read ahead in all of them, without a bound. |
| Go from cut to cut, and show consumers only the last | Kafka has no pause, and between sites each would hold the source's commits for several round trips. The promotion would have to cut committed records off every replica. |

What can be had is that no work is skipped. Commits were copied as soon as they were read, so a group could arrive ahead of its output: a test with a slow mirror had offsets for invoices that the standby lacked.
A running group's commits now wait until the copy is stable up to the ends that the source had after them (`mirror/src/trailing.rs`). A group that has stopped does not wait, or it would repeat records if it moved during the first copy.
A transaction that is still open at the source 3 s later holds no commit up. That trusts that a transaction's markers come within 3 s of each other.
Both guesses were wrong, and [two commits](two-commits.md) have taken their place.

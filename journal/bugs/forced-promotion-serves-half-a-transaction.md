# forced-promotion-serves-half-a-transaction

**Status:** open, no time. **Kind:** B.

**What is left:** After a forced promotion, committed readers can get a part of a transaction.

**Met:** in one fault.

**Test:** `forced-promotion-serves-half-a-transaction`.

**Found by:** an independent check of 0.3.0.

- `forced-promotion-serves-half-a-transaction`: X1. Large packets of one leader do not reach the mirror while a transaction commits in two topics. The site is then lost. On 0.3.0 it says: "each transaction wrote to both topics, and a committed reader gets 2 records of t and 1 of u"

**The cause.** Partitions are copied apart, and nothing in a log names a transaction's other partitions.

**What was weighed.** Nothing was built.

| Way | What stands against it |
|---|---|
| Hold a commit marker until the ends that were read after it are copied | Those ends lie beyond other held markers, so it deadlocks under load. |
| Read ahead, and write from one whole cut to the next | A cut's writes to several partitions are not atomic. One partition with a backlog stops every transactional topic, so more is lost with the site. Kafka's older markers do not tell which belong together. |
| Hide what follows the last whole cut, at the promotion | It drops whole transactions that consumers here have read, and compaction may have removed the values before them. |

A marker that names its transaction's partitions would let a promotion tell which transactions are in part. That needs a new form of marker, and a Shoal as the source.

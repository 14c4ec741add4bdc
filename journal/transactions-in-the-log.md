# What a log knows of transactions

**The problem.** A partition must tell which records a committed read may have, on every replica, after truncation, retention, compaction, a transfer or a repair.
Producers' state could not hold that, since it is evicted by a budget. And markers come over a lossy path, so one can come twice, or late. [The coordinator's side](transactions.md) has its own entry.

**The decision.** `storage/src/log/transactions.rs` derives four things from the batches: the open transactions, the aborted ones, what undoes each marker above the high watermark, and each producer's last marker.
They sit behind one pointer that stays null in a log without transactions. The last stable offset is never stored: it is the first element of a set.

## Options

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who drops aborted records | The broker, in `Replicas::read` | The client, by a list, as in Kafka. A client stops dropping a producer's batches only when it meets the abort marker. If that is purged or given up between two reads of one fetch, it drops committed records too. Aborted bytes would also cross the network. |
| What tells a late marker from a new one | The transaction's number, behind Kafka's value in the marker | The coordinator's epoch, as in Kafka: it does not stop the same coordinator's repeat. Memory at the leader: the repeat may reach its successor. |
| More producers than a log remembers markers of | It forgets the oldest. From then on it gives an unknown producer an empty abort marker, numbered just below the permit | Refusing new producers: some applications take a new transactional id for each checkpoint. Expiry by time: replicas would differ. |
| How a new replica learns all this | From the batches. Only what lies before the leader's start is sent | Sending the leader's table: it grows with the aborted transactions, and would have to be rewound to any offset. |
| How a copy of a compacted log knows what was committed | Whatever lies before the purged offset was. A marker is purged as a tombstone is, and outlasts its records | Clearing the transactional bit of committed batches: replicas compact at different times, and would then find each other's checksums wrong. |
| A repair that brings aborted records back | Their empty headers stay until the marker is purged, so every copy has the entry | Dropping them at once: a copy built from that log has no entry, and serves the patch. |
| A marker that is given up as unreadable | Only then does the leader send its table, once the follower has passed the gap, and again with each session | Putting markers among the empty batches of the gap: the leader keeps nothing of commits, and a gap of one offset has room for one batch. |
| The path between a leader and a coordinator | Their link, or else the control planes | Dialling a link on demand: health reports and suspicions count every link's peer. Brokers of one rack have no link, so their messages take two more hops between threads. That is not measured. |
| Retention and an open transaction | It waits, until the leader is told to abort it. At first it [did not wait on a full disk](bugs/full-follower-lets-retention-tear-a-transaction.md) | Never waiting, as in Kafka: a reader that is right at the end loses part of a transaction. Always waiting: the marker needs the room that retention would make. |

## What it costs

One core of a busy machine, the best of five runs: 200,000 batches of one 100-byte record, ten to a transaction, straight into a store.

| | Append, ns a batch | Leaving aborted batches out, ns a batch |
|---|--:|--:|
| Idempotent, no transactions | 348 | 0.1 |
| All committed | 379 | 0.3 |
| One in ten aborted | 385 | 36 |
| One in two aborted | 272 | 39 |

The appends differ by less than the machine's noise. A read walks headers only where an aborted transaction overlaps it, and copies nothing. A log without transactions is 8 bytes larger, and tests one bit of each batch.

## Wrong guesses

- **That a batch without records could stand in for aborted ones.** An independent check found that librdkafka takes an answer with only those for a message that is too large, and doubles its fetch size until it reports errors. The stand-in is now an abort marker.
- **That a commit marker could go like any tombstone.** Replicas learn the purged offset, but a mirror or a backup reads through Fetch, and took the remaining records for an open transaction.
- **That retention need not know of transactions.** The simulator saw the last stable offset pass an open transaction in 4 of the first 500 seeds. Tiered topics had the same gap in code of their own, which showed once the seeds tiered their outputs.
- **That a truncation could undo markers first and aborted entries afterwards.** With a commit and then an abort of one producer cut off, the second step reopened the wrong transaction. The twin in `storage/tests/store/transactions.rs` found it.
- **That last markers could count towards the bound.** They never expire, so 4,096 in each of a thousand logs would have refused transactions for good. There are now 256, and only aborted transactions count.

## In the simulator

Every twelfth seed runs applications (`testing/sim/src/chaos/billing.rs`) beside its load and its storm. They use both flows, commit offsets, crash at any step, and go on as zombies, fenced by their id or only by their group.
Requests are given up and delivered up to 5 s later, and messages between brokers come late or twice. Coordinators and partitions are moved meanwhile.

The check (`check/transactions.rs`) gives each transaction one outcome, and fails when two observations disagree. A record that is served says "committed", and one that is passed over says "aborted". So do answers, stable offsets and each replica's disk.
Two committed transactions that went on from the same offset have billed an input twice. The ledger does not follow these topics: its rules for gaps and compaction would all have needed a second meaning.

| Planted | First seed that fails | As |
|---|--:|---|
| A late EndTxn ends a later transaction, in each flow | 28, 76 | AbortedRead |
| A write lands behind its marker | 16 | Atomicity |
| A leader never asks about an overdue transaction | 304 | StuckReaders |
| The list of partitions is only in memory | 52 | Atomicity |
| The last stable offset is inclusive | 40 | AbortedRead |
| It is stale after a truncation | 1,948 | AbortedRead |
| A definite error for a transaction that committed | 100 | AbortedRead |
| A forgotten marker comes again | 892 | AbortedRead |
| A marker is purged at once | 400 | StuckReaders |
| A group takes a zombie's offsets | 52 | ExactlyOnce |

Eleven more were caught within the first 90 seeds, and three by tests of their own. A seed means something only at one commit, and the stale offset is so rare that the twin is named as its catcher.
No seed has a permit arrive after its transaction's marker, so only a test of the API covers that rule.

The table's first eight rows were planted again at `5a61cb51`, and caught: in its order by seeds 100 and 40, 4, 436, 28 and 16, by the twin, and by seeds 4 and 1,696.
Without a bug, the 167 of the first 2,000 seeds that have transactions passed. One try was void: a build had been interrupted, linking failed, and the old binary gave the same three failures for each bug.

Fresh seeds found the late offsets that [the coordinator's entry](transactions.md#wrong-guesses) tells of, the two gaps in retention above, and three faults of tiered reads and alarms.
They also found one fault in the check itself. It read each replica up to an end that it had noted earlier, and took it for a loss when compaction had purged the marker just before that end. In a compacted log it now reads on to the next batch.

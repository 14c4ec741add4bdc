# A commit in two synced writes

**The problem.** Kafka Streams with `exactly_once_v2` billed 0 of 1,000 trips, since Shoal had no transactions. Kafka's protocol could not simply be copied. It puts five replicated writes between two commits of one
producer: the added partitions, the records, the decision, the markers and the completion. Kafka's are acknowledged from memory. Each of ours is two rounds of syncs, about 1 ms on loopback and 6 ms between zones.

**The decision.** Only the records and the decision are on the path, and in the explicit flow the beginning too. [The guide](../docs/guides/transactions.md) says what is promised.

## What became of each write

| Kafka's write | Here | What stands in for it |
|---|---|---|
| The added partitions | None, for partitions that the producer has used lately | Each decision also records these *usual* partitions. A new coordinator sends its first markers to all of them. A leader that asks about an overdue transaction starts its time-out. |
| The markers | Beside the next transaction | A permit brings the markers that its leader may lack. They precede the new records in one log, so whatever commits those commits them. |
| The completion | Within a second, unless the next decision takes it along | Markers are numbered for each id, and a log remembers each producer's last. A repeated one ends nothing. |

The numbers also replace Kafka's fence of coordinator epochs. A deposed coordinator can give only permits of one number, and its successor sends a marker of that number to every partition that could have one.
So a permit needs no confirmation that the coordinator still leads, which saves a round trip.

## Options

All were weighed by reasoning or in the model. Only the chosen ones were built.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where the list of partitions is safe | A superset on record, and the exact list in memory | Only in memory, until the decision: every failover must then abort, and Redpanda once committed a part that way. Written beside the append: the records of a refused transaction are then in the log, and in the explicit flow they join the next one. |
| When a transaction that began unsynced is noticed after a failover | At its end, or when a leader asks | Treating every loaded id as open: its time-out would fence producers that were only idle. |
| An unsynced beginning in the explicit flow | No | After a failover, an abort could be of a transaction whose beginning was lost, or follow a commit whose answer was. One must succeed and the other must not. The write is free anyway, by the next row. |
| The last marker, in the explicit flow | AddPartitionsToTxn waits for it, beside its own write | Without a new epoch, a leader cannot tell the next transaction's first batch from the last one's. Asking for every batch costs each a round trip. |
| Writing the beginning without waiting for it | No: only after a second | Its sync would begin just before that of the records, which would queue behind it. |
| A permit given ahead, with the marker | No | It would save the leader's question, 2 ms of 16 between zones. But the coordinator would no longer know the exact list, so each transaction would put a marker into every usual partition. |
| How a leader finds the coordinator from a batch in its log | The producer id modulo 50 is the coordinator's partition | Storing the transactional id in each partition's producer state: 512 bytes for each, in checkpoints and transfers. |
| Offsets in a transaction | Ordinary records of the group, keyed by producer and number | Transactional batches and markers in `__consumer_offsets`, as in Kafka: loading and compaction would have to know of them. |
| An answer while markers are under way | Held, and woken by the confirmation | CONCURRENT_TRANSACTIONS, on which clients sleep. It is still given after 2 s. |
| A commit by a producer that has timed out | PRODUCER_FENCED, though it may take a new epoch and go on | TRANSACTION_ABORTABLE is truer, but Kafka Streams recovers only from being fenced. |

## One runtime

Groups had loading, replication and failover mixed with their own rules. `crates/coordinator` now has those, behind one trait, and both coordinators use it. So do the requests that wait for them (`api/src/inquiries.rs`).

## The model

`testing/model/src/transactions.rs` was written first. It has one producer, a deposed coordinator that goes on answering, leaders that lose their uncommitted records, and requests that arrive again at any time.

| States | Implicit flow | Explicit flow |
|---|--:|--:|
| Two transactions, two partitions, one failure of the coordinator | 1.4 million | 154,000 |
| Three transactions, one partition, one failure of each kind and a time-out | 270,000 | 9,000 |
| The first, with two failures of the coordinator, one of a leader and a time-out (`--ignored`) | 34 million | 4.6 million |

Each of twelve rules breaks a promise when it is switched off. The model has no groups, no second producer, and no end of epochs.

## The figures

Three runs each, in turn, on a quiet 32-core machine. With stock settings, at `fa323357`, the four rows below had 242, 156, 60 and 43 commits a second, against Kafka's 9.5, 17, 9 and 14.5. Kafka's Java took 106 ms a commit, which is mostly sleep. That seemed no fair rival,
so these, at `e4108286`, have every retry after 1 ms, in the clients and in Kafka's brokers.

| Commits a second | Shoal | Kafka | Worst over best |
|---|--:|--:|--:|
| Java | 214, 284, 269 | 41, 45, 47 | 4.6 |
| librdkafka | 137, 157, 167 | 18.5, 18.8, 18.5 | 7.3 |
| Java, zones 2 ms apart | 60, 63, 67 | 19, 20, 19 | 3.0 |
| librdkafka, zones 2 ms apart | 41, 43, 45 | 15, 16, 15 | 2.6 |

Why librdkafka takes 53 ms on Kafka whatever its backoff was not found out. The runs lasted 4 s after 4 s, which is short for a JVM.

Between zones a synced write takes 5.8 ms. Two and the leader's question make 13.6 ms, against 15.3 measured. Three and the question make 19.4, against 23.3.
The gain of each removed write was not measured by itself. The two flows differ by one write, and by 8 ms between zones.

Transactions of 100 ms cost 0.6, 5.6 and 3.4% of the throughput in turns of 1 s, and 1.2, -1.0 and -0.5% in turns of 2 s. Kafka's cost 14.8, 0.9 and 2.7%, at under half the rate.
A rack's loss held a committed reader up for 0.30, 0.27 and 0.43 s. Kafka's 27 to 28 s are its clients' time-outs, since it has no floating addresses. Producers without transactions were not timed before and after.

### With a warm JVM

Those short runs flattered us. With 15 s after 15 s, Kafka's Java is 1.3 to 1.7 times as quick. To save time the rows ran side by side, on 8 cores each and one disk, where our syncs meet each other's. [The next section](#the-figures-of-030) has the rows in bold.

| Commits a second | Rows at once | Shoal | Kafka | Worst over best |
|---|--:|--:|--:|--:|
| **Java**, `34771c17` | 4 | 183, 163, 183 | 82, 57, 76 | 1.98 |
| **librdkafka** | 4 | 114, 103, 115 | 18.3, 17.3, 18.1 | 5.6 |
| Java, zones 2 ms apart | 4 | 58, 56, 58 | 25.5, 22.2, 25.3 | 2.2 |
| librdkafka, zones 2 ms apart | 4 | 32.5, and two failed | 15.5, 14.7, 15.7 | 2.1 |
| **Java, zones 2 ms apart**, `d7ab2504` | 2 | 60, 62, 62 | 24.8, 24.6, 25.7 | 2.3 |
| **librdkafka, zones 2 ms apart** | 2 | 38.5, 39.7, 39.9 | 15.6, 15.7, 16.0 | 2.4 |

In the two that failed, the rig could not read a client's output as JSON. Where it stopped fits a JVM's warning about its file of counters, which processes in different namespaces share. That file is now off, and no later run failed.
Transactions of 100 ms cost 1.0, -2.5 and 0.0% in turns of 4 s; Kafka's cost was not timed again. A rack's loss held a reader up for 0.37, 0.28 and 0.27 s, against 27.4, 28.5 and 28.5 s. Kafka's runs of that shared the machine with its last two rows.

### The figures of 0.3.0

A transaction of the implicit flow waits for two synced writes: its records, and the decision. One of the explicit flow waits for a third, its beginning. Committing offsets adds one, and so does a
partition that the producer has not used lately. The next transaction does not wait for the markers, except that in the explicit flow a partition must have taken the last one, which it does during that third write.

One producer's back-to-back transactions, with a record in each of three partitions, on three brokers of a quiet machine. Shoal syncs and Kafka 4.4.0 does not. Every retry comes after 1 ms,
since with stock settings Kafka mostly sleeps. Each figure is the median of three runs in turn, with the worst in brackets. A run lasts 15 s, after as long a warm-up.

| Commits a second | Shoal | Kafka | Least ratio of a pair of runs |
|---|--:|--:|--:|
| Java | 183 (163) | 76 (57) | 2.2 |
| librdkafka | 114 (103) | 18 (17) | 6.0 |
| Java, with zones 2 ms apart | 62 (60) | 25 (25) | 2.4 |
| librdkafka, with zones 2 ms apart | 40 (39) | 16 (16) | 2.5 |

- At 69 MB a second from one Java producer, transactions of 100 ms cost 0.0% (1.0%) of its throughput, over 16 s with them and 16 s without.
- When one rack of three loses power for 20 s under twelve stock producers, a committed reader gets nothing from a partition for 0.28 s (0.37 s), with [floating addresses](../docs/guides/clients.md#when-a-machine-loses-power). Without them a client waits out its own 30 s, as with Kafka's 28 s.

Run `cargo xtask backlog target/release/shoal kafka-quick --size small --repeat 3`, with `--rows 'eager*' --set size=15`, `--rows commit-cost --set size=4` or `--rows commit-rack`.
Each row of the table had 8 cores, and shared its disk with others: the first two with three, and the last two with one.
Shoal's worst run was 1.98 times Kafka's best. The builds lacked 0.3.0's last changes to the write path.

## How it is checked

| | |
|---|---|
| `testing/model/src/transactions.rs` | The commit protocol, in both flows, with deposed coordinators and repeated requests. Each of its twelve rules is shown to be needed. |
| `crates/shoal/tests/processes/transactions.rs` | Java, librdkafka, franz-go and Kafka Streams bill each trip once, while each broker is killed, then all, and then the application. |
| `crates/shoal/tests/processes/differential` | The same requests go to Kafka, and [the differences](../docs/reference/compatibility.md) are listed. |
| The simulator and the audit | Transactions under every fault: no aborted read, no lost or torn transaction, no stuck reader, and offsets that agree with the output. |

Franz-go's own `TestTxnEtl` passes too: run `KGO_SEEDS=127.0.0.1:9092 go test ./pkg/kgo -run TestTxnEtl` in its source, beside `shoal up`.

## Wrong guesses

- That a deposed coordinator could answer AddPartitionsToTxn from memory, as it gives permits. It does not know of the marker that its successor has under way, so the next write joins the last transaction.
  The first model let only leaders ask it. Reading the code beside the model showed the gap, and the rule is now in both.
- That guarding EndTxn and the two additions against late requests was enough. The simulator found, in 2 seeds of 100, a late TxnOffsetCommit of the explicit flow that landed in a later transaction and moved
  the offset back. The group's coordinator now has the same rule about connections (`groups/src/producer_connections.rs`).
- That groups could take unconfirmed permits too. They keep no number once a marker has ended their offsets, so a late permit would reopen them. Theirs are confirmed.
- That refusing writes keeps a transaction out of a mirrored topic. In the explicit flow a partition gets a marker once it is added, written to or not, and that would have taken an offset of the source's.
- That the test of Kafka Streams could fail. With aborts planted to commit, it passed: Streams held its records back until each commit, so no kill found any in the log. It now sends at once, and fails with that bug.

## Librdkafka after a blackout

Its loop once stood still for two minutes after all brokers were killed. That was no starved machine: six clusters that were killed over and over all came to it, in 6 of 10 blackouts. Its debug log ends with a successful
AddOffsetsToTxn. It never asks for the group's coordinator or sends TxnOffsetCommit, and a broker handle that it has begun to retire logs "Handle is terminating" each millisecond with three references left.
So it seems to keep the group's coordinator in a cache while it bootstraps again. With `metadata.recovery.strategy=none` it came through 100 blackouts of 100. [The cause and the fix](bugs/librdkafka-hangs-after-a-blackout.md) were found later.

## The bounds, on real processes

The case `transactions-past-their-bounds` holds four of [the limits](../docs/limits.md#transactions) on one broker: an id of 512 and 513 bytes, a time-out of 15 minutes and a millisecond more, 20,000 and 20,001 partitions,
and 250,000 ids of 512 bytes. Over 200,000 of those were taken and the rest got POLICY_VIOLATION, after which an earlier producer still committed. It took over two minutes on a busy machine, so CI leaves it out.
The bounds on unconfirmed ends and on aborted transactions have not been reached on real processes.

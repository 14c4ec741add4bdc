# A check of the fixes to late requests and the store

An independent check of [repeats as proof](repeats-as-proof.md), and of the fixes to full disks, rebuilt copies and bad sectors that came with it.

## What it found

| Bug | It takes | In 0.5.0 |
|---|---|---|
| [kafkajs-with-saramas-time-out-commits-a-part](bugs/kafkajs-with-saramas-time-out-commits-a-part.md), which **loses records** | an abort, and `timeout: 10000` | no |
| [older-sarama-fails-its-transaction-after-an-abort](bugs/older-sarama-fails-its-transaction-after-an-abort.md) | an abort | no |
| [explicit-franz-go-waits-after-each-abort](bugs/explicit-franz-go-waits-after-each-abort.md) | an abort | no |
| [kafkajs-cannot-commit-after-its-second-reconnection](bugs/kafkajs-cannot-commit-after-its-second-reconnection.md) | two reset connections | no |
| [shortened-retention-frees-nothing-before-the-raise](bugs/shortened-retention-frees-nothing-before-the-raise.md) | full disks amid an upgrade | no |
| [new-leader-forgets-a-shortened-retention](bugs/new-leader-forgets-a-shortened-retention.md) | full disks, and a crash | at times |

## What held

Eleven producers ran side by side on three brokers: Java 3.9 and 4.4, librdkafka, franz-go in both flows, Sarama 1.62, Sarama 1.45 with and without a client id, kafka-python 3, aiokafka and KafkaJS.
Each transaction had 200 records in four partitions and, but for franz-go, an offset. Every third aborted, and a producer was made anew after an error.
There was one run of under a minute each: calm, with rolling restarts, with kills and pauses, and with a rolling upgrade from 0.5.0 that stayed at version 12.

In all four, every confirmed commit was read whole, once and in order. No aborted record was read, and each group's offset was that of its last commit.

The cases of the bad sector, the rebuilt copy and the torn commit on full disks held once each. The changes to compaction and bad sectors were otherwise only read.
A shortened retention also freed the disks after another program had taken their last bytes.

## The tests that changed

Most are as strict as before, and those that asserted a late request to count are stricter. These are not:

| Test | What it no longer sees |
|---|---|
| `ByHand.write`, and `send_in` of `markers/reuse.rs` | They repeat on any NOT_ENOUGH_REPLICAS, and not only on the new one after an abort. A needless refusal passes. |
| The simulator's `Writer` | Every habit repeats that refusal cleanly, even those of KafkaJS and librdkafka, which do not bear it. |
| `Cluster::ask`, `Producer::end`, `ByHand.connect`, `late-end-after-a-move-away-and-back` | They ask for the versions first, which KafkaJS and Sarama 1.45 need not. Only the new tests cover a live client without a handshake. |
| `end_counts_after_a_move_away_and_back` | Its addition is repeated after any error. A live client's end is sent twice, and the first answer is not checked. |
| `committed_reads_stop_at_an_open_transaction_and_leave_out_an_aborted_one` | Its second transaction has a new epoch, so it no longer reads an abort and a commit of one epoch. |
| `the_same_offsets_that_kafkajs_gave_up_twice_give_way_to_its_own` | Its predecessor had no offsets of the client's own. That history now has no test. |
| `full-disks-tear-a-confirmed-commit` | To allow a refusal is right, but any exception counts as one, even a time-out. |

The new cases `…-goes-on-after-aborts` have no limit of time, and only two records for a partition. **`older-sarama-goes-on-after-aborts` failed in its one run here**, on busy cores, by the second bug above.

## Leads

- kafka-python 3 ended far fewer transactions than the others in each run with restarts, also on 0.5.0, and reported no error. Two producers of it alone did not stall.
- aiokafka failed one or two transactions in each run with restarts, with "Unexpected error during batch delivery", also on 0.5.0.
- librdkafka's transaction with offsets takes about 0.5 s longer after an abort than on 0.5.0.
- A wrapper that hides librdkafka's name is asked to repeat its write, which made an abort hang.
- A correction or a list of checksums now ends a transfer. Whether a slow one can begin again for ever was not tried.

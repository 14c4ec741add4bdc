# The group coordinator: decide at once, answer later

A committed offset must be as durable as a record, must not be seen before it is, and must never go back, not even when a
deposed coordinator is asked. The choices below are reasoning; only the last section is measurement.

**Where the state lives.** In the metadata log, every commit would pass through one Raft leader and reach every broker. In a
compacted topic, as in Kafka, a commit is an ordinary write, and failover, repair and rack placement come free. So it is a topic.
Its records are our own, and name topics by id, so a recreated topic does not inherit offsets. The price is that monitors
which read Kafka's topic directly see nothing.

**What memory holds.** Three ways to keep uncommitted state from being seen:
1. Apply a record only when it commits. Then each decision must reckon with those in flight, and a rebalance is many.
2. Keep versions of everything and read at the high watermark, as Kafka's new coordinator does. Every collection must be able to roll back.
3. Keep one version, change it at once, and hold the *answer* until all that was written before it is committed.

We chose 3 (`held.rs`). When a write fails there is nothing to roll back to, so the partition's groups are dropped and read
again from the log, once all of it is committed. That is the failover path too, so there is one way to recover and not two.
Its price: a read waits for the writes before it, and a partition that cannot take writes answers nothing.

**A deposed coordinator.** A lease would rest on a clock. Instead a turn that wrote nothing asks the in-sync set to confirm the
leader, which takes a round trip and no disk. Heartbeats wait for it too: it is one rule for every answer, and a member learns
of a stale coordinator at its next heartbeat. All the questions of one poll share one append or one confirmation.

**Members survive a move.** Each member is a record, so one that joins or leaves does not rewrite a large group. Any prefix of
the records is a sound state: a classic group writes "rebalancing" before it changes members and "stable" after. A new
coordinator gives every member a whole session ([with one exception](bugs/dead-member-outlives-moves.md)), and repeats a rebalance only if it inherits one half done.

**KIP-848 without a stored subscription.** Kafka stores hashes of the topics and the topics that each pattern matched. Our
assignors give the same targets when run again on their own result (a property test holds that), so a new coordinator, or one
that sees any topic change, just runs them, and starts an epoch only if a target differs. A commit from an older epoch counts
for partitions held since then, so a commit that crosses a heartbeat does not fail.

**The topic's copies.** It is created on first use, so a cluster that began as one broker would have kept its offsets on one disk
for good. The controller now adds copies up to three as brokers join.

**Left out:** groups with members of both protocols at once, which Kafka allows for a rolling change.

## Measured

Release build, in memory, on a shared machine (`crates/api/tests/api/costs.rs`):

| | |
|---|---|
| Loading 200,000 offset records, 5.6 MB | 8.5 ms, so a poll's slice of 64 KiB takes about 0.1 ms |
| A join, with 10 members and 100 partitions | 0.04 ms |
| With 100 and 1,000 | 0.13 ms |
| With 1,000 and 10,000 | 2.6 ms |

The assignor runs on the data thread, so that last figure is a pause for producers. Starting the timers after a load, and the
sweep for expired offsets, each visit all of a partition's groups in one poll; they have not been measured.

Three bugs were planted to see the tests fail: answering a read at once (2 tests failed), serving before the whole log is committed
(6), and forgetting across a move who holds a partition (2).

## Commits during a load

A coordinator that is still reading its log refused everything, as Kafka's does. In a rack's loss on a busy machine, a librdkafka
consumer with stock settings was refused so, and its synchronous commit threw. A commit now waits up to a second for the load.
Other requests are still refused, since we have seen no client mind that.

# A load generator of our own, on the bare protocol

**Problem.** The target has 4,000 separate producers, each writing about one record a request, and every
acknowledged record must be checked. The same load must run against Kafka.

**Options.** Only the last was built for this; the comparison is reasoning.

- **The Java client**, as the yardstick uses. It stays, as the independent check, but it takes a thread and
  a buffer pool for each producer, and is itself the limit in the yardstick's crowd workloads.
- **librdkafka** takes a thread for each producer and broker.
- **Our own producer.** Chosen. Each thread runs its own tasks and sockets. A waiting record is 16 bytes, and
  is encoded only when sent. Independent Poisson producers add up to one Poisson process, so a thread needs one
  timer for each stream, not for each producer.

**A client of our own could flatter us**, so it follows Java's where that decides the waits: one batch for each
partition in a request, five requests in flight, and a request to a silent broker waited out even when the new
leader is known. It differs in three ways:

- Each producer learns of leaders by itself, as Java's does, but asks the brokers in turn and not the least busy one.
- A producer's first batch to a partition goes alone. Kafka lets an unknown producer start at any sequence, so
  a second batch could overtake a refused first. The load therefore does not test that case.
- A batch refused as out of sequence fails, where Java would renumber it. It means that the broker forgot an
  acknowledged write, and we want to see that.

**The check** keeps 24 bytes for each acknowledged batch and 8 for each record in each of two readings. An
acknowledgement counts even if it comes after the producer has stopped waiting, as a stale leader's would. Each
kind of violation has a test that makes it fire, and one test rolls a real broker's only disk back under load.

**Measured**, against three brokers on loopback, on a machine that was saturated by other work. The figures are
all of the process's CPU, with set-up, readers and the check, over the records acknowledged.

| Load | CPU a record | Peak memory |
|---|---|---|
| 4,000 producers on 12,000 connections, 30,000 a second, 2 threads | 42 µs | 177 MB |
| The same on 4 threads, in a shorter run on a less busy machine | 67 µs | 141 MB |
| 40 producers, one record a batch, 30,000 a second | 15 µs | 63 MB |
| 8 producers, large batches, 1 million a second for 10 s | 1.1 µs | 343 MB |

With 4,000 producers about half is in the kernel, which on loopback includes delivery to the broker, and no function takes
over 6%. At that cost the target's 1.5 million a second needs 60 to 100 cores, hence `--share`.

Against Kafka 4.4.0, through a kill, a restart and a 6 s pause, 358,516 writes were acknowledged after 10,000
retries, and the check found no duplicate or reordering. The demo and the tests with real clients were run on
Kafka too, before there was a broker of ours, and passed.

**Timers tick in milliseconds**, so a write begins about 0.7 ms after it was due (the median, measured). That is
inside every wait, and is reported beside them.

**What real clients found.** kcat sent lz4 batches uncompressed, without a word, because we did not advertise
FindCoordinator. Reading the records back could not show it; the test looks at the codec that was stored.

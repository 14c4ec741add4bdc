# The round trip that `EndToEndLatency` paid

## The problem

Between zones 2 ms apart, Kafka's `EndToEndLatency` took 12.5 ms on Shoal and 7.6 on Kafka, in an independent check of 0.4.0. A lone write took only 6.6. [The read barrier](read-barrier.md) was suspected,
although a consumer at the end of a log should not pay for it: the write that it waits for confirms the leader.

## The cause

The tool sets `fetch.max.wait.ms` to 0, so its consumer never waits at the end of the log.

| ms | |
|--:|---|
| 0 | The consumer has a record, and sends its next fetch. The fetch finds nothing, and waits at the barrier to be told the end. |
| 0.3 | The producer's write arrives, and goes to the followers. |
| 2 | The barrier's answer comes, and the fetch is answered without records. |
| 2.6 | The write is committed. Nobody waits for it. |
| 5 | The write is acknowledged. The tool polls, finds the empty answer, and fetches again. |
| 7 | That fetch came after the write, so it has needed a round trip of its own. |

The times are by reasoning. What confirms them is that the change below gains just one round trip.

## The options

| | |
|---|---|
| Serve a record unconfirmed if it was committed a moment ago | It needs a clock, and [a frozen machine's stand still](bugs/lease-outlasts-a-suspension.md). |
| Let a fetch use the confirmation of the fetch before it | The client may have been told of a deletion in between. |
| Hold every empty answer for a few milliseconds | It would slow each consumer that polls an idle partition. |
| **Hold an empty answer while the log has records beyond the high watermark** | Chosen. The barrier's rules are untouched. |

The wait ends with the commit, or 50 ms after the fetch was due. An empty answer could already be 500 ms late for the barrier. A new leader that has not settled holds nothing back, since its records are not on their way in that sense.

## Figures

Three brokers of two cores on one disk, 2 ms apart, with the client next to each. One run of 1,500 records each, **on a busy machine**, within two minutes of each other.

| | Mean, p99, ms | To Kafka |
|---|--:|--:|
| Kafka 4.4, which syncs nothing | 6.15, 17 | |
| Before, e40ec126 | 9.38, 12 | 1.52 |
| **With the wait** | 7.43, 14 | 1.21 |
| And links before the sync | 7.49, 10 | |
| And every sync handed over | 7.63, 12 | |

What is left is the write itself, since the tool waits for the acknowledgement before it polls. Once that took [one and a half round trips](early-commits.md) we ran three turns, at a high priority on the busy machine.
**Data was in memory for both systems,** since other work filled the disk. Two real syncs come on top, which took 0.2 to 1 ms in all on this disk.

| | Mean, ms |
|---|--:|
| Kafka 4.4 | 6.07, 5.80, 7.39 |
| e40ec126 | 8.94, 8.76, 8.44 |
| 2fffe7d3 | 5.25, 4.66, 4.65 |

It costs a consumer with a short `fetch.max.wait.ms` up to 50 ms for each empty answer while a follower stalls. It gains nothing if the write arrives after the barrier has answered, as on loopback, where that round trip is short anyway.

# The slowest requests of a rack's loss

## Where they are

`rack-loss-stock` on a quiet machine of 32 cores, after a warm-up of 14 s, and built without link-time optimization. The rack is dark from second 10 to second 55. These are all three runs, and none failed a write.

| | Median, p99, longest, ms | Of the slowest 1%: the fault's second | The rack's return | All other seconds |
|---|--:|--:|--:|--:|
| Before (c04f51a6, with no switch set) | 14.2, 47.5, 388 | 40% | 55% | 5% |
| c0be346d | 12.4, 36.0, 400 | 43% | 30% | 27% |
| The same | 12.8, 49.7, 414 | 39% | 58% | 3% |

- **The fault** holds every write until the fence, after 0.22 s. That alone is 0.4% of the minute's writes.
- **The return** gives one to three seconds a p99 of 50 to 156 ms.
- **Every four or five seconds** one has a p99 of 30 to 40 ms, where the others have 15 to 20. [An earlier trace](the-second-spike.md) put that down to the load's collector.

So a p99 of 25 ms is **missed.** It needs the last two together to delay under 0.6% of the writes by that much.

## The longest wait is a back-off of Java's

[An earlier entry](slowest-waits.md#a-racks-loss) guessed at this. The client's debug log, of twelve producers at a light load, confirms it. Times are from the first reset of any producer, and `X` is a lost connection.

| Producer | ms |
|---|---|
| Lucky | X broker 0 at 12; asks for metadata at 12; has it at 13 |
| Five of the twelve | X broker 0 and its bootstrap connection, which has the same address, both at 13; asks at 105 |
| One of those five | The same at 19; is refused by three heirs, the last at 112; asks at 291 |

Any lost connection makes an update of the metadata due. One that is lost while an update is due counts as a failed update, and the back-off starts at 100 ms and doubles. An heir sent all its tickles within a millisecond,
so a producer lost both connections to that address in one poll. A refused connection that falls just when the back-off ends then adds 200 ms.

| Option | |
|---|---|
| Tickle bootstrap connections later | The list would have to say which they are. It does nothing about three heirs that act at once. |
| Let the heir accept connections | [Java's consumers throw](floating-addresses.md) when another broker answers. |
| **Spread each round evenly over 50 ms** | Chosen. The list is in no order, so two connections of one client seldom go in the same poll. The first reset brings the metadata. |

A write that is in flight on a later connection waits up to 50 ms longer.

| Longest wait and p99.9, ms | Before | Spread |
|---|--:|--:|
| 60 producers at 2,400 a second, three times in turn **on a busy machine** | 872, 568, 626; 461, 359, 501 | 544, 391, 548; 341, 300, 486 |
| The full load on the quiet machine, as above | 388; 217 | 400, 414; 212, 214 |

**On the quiet machine it showed no gain.** That one run of the old code happened to have no double back-off, where earlier series had 563 to 693 ms. Among 120 producers some still back off once, which makes 400 ms.
Spreading makes the second back-off rarer, and does not rule it out.

## Returning brokers do hurt the survivors, through the shared disk

The waits rise for all leaders at the same moment, half a second after the return, when copying begins and before any ISR grows. We ran 6,000 large records a second with the rack away for 15 s, on disk and in memory.

| A second's p99, ms, while the machine was fairly quiet | Usual | The worst of the return |
|---|--:|--:|
| One disk for all nine, two runs | 10 to 15 | 62, 60 |
| In memory, one run | 8 | 16 |

Two more runs, on a machine whose cores were all busy, had 263 ms on disk and 133 in memory.

Six survivors each begin to send at 64 MB a second, and slow down only after a tenth of a second of harm. The receivers have no writers of their own to [stand back for](syncs-first.md), and on one machine their disk is the survivors' too.
We left the first rate alone: lowering it would slow every rebuild among machines with disks of their own, for the sake of this rig. What such machines feel was not measured.

## A slow controller chose a slow successor

Other dice made `a_partition_that_has_both_of_two_slow_brokers_gets_a_new_copy` miss its 10 s, and one in six of the old code's did too. A demoted controller handed its office to the first voter that was willing, although that one was already
on record as lagging. It was demoted 2.5 s later, and repairs wait for 3 s after each election. A voter that lags now comes last. Twelve dice of twelve pass.

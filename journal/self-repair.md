# Self-repair: survey, step, forget

**The problem.** Leaders must go home, lost copies be rebuilt, new brokers be filled and voters be replaced, with no operator,
without waves of moves, and across changes of controller.

**Chosen.** No plan is stored. A survey compares the image with how it should be and takes one bounded step; a move in
flight is visible in the image as an arriving replica. A survey follows each change (after 250 ms plus 5 µs a partition) and
each wait that runs out, so a cluster at rest has no timer. The price is a pass over all partitions each time, and that a new
controller starts every wait afresh. A stored plan was not built: it would have to be repaired whenever a broker failed.

| What | Waits for | Bound |
|---|---|---|
| Leadership goes back | 3 s of steady service and an unchanged partition; 30 s after resigning | [A twentieth of a broker's](moves-by-bytes.md), and 4,000 a step |
| Copies are rebuilt | `rebuild.after.ms` (5 minutes), or a drain | 4 GB or 512 arrivals a broker, 2,000 in all |
| Copies are evened out | A gap of 3 plus 6% | The same |
| A voter is replaced | 10 s down, or a drain | No rack gets more than its quota |

No copy goes to a disk [without room](room.md), and a move that cannot or need not end is called off.

One rule keeps racks respected: a copy may only go to a rack that is as good as any the cluster has, *counting brokers that are
down*. So a lost rack of three is waited for, a lost rack of four is rebuilt, and draining a lost rack says that it is gone
for good. Voter quotas count the same way. Partitions that a person placed are pinned, since balancing would otherwise undo
a reassignment within seconds.

## Measured

The controller alone, with replicas that catch up at once, so times are the floor that pacing sets, in simulated seconds.
Release build on a busy machine; `crates/controller/tests/decisions/scale.rs`.

| | 300 brokers, 40,000 partitions | 1,000 brokers, 200,000 partitions |
|---|--:|--:|
| A rack returns: all in sync, leaders home | 8 s, 11 commits | 26 s, 19 commits |
| A broker is rebuilt, after a wait of 1 s | 5 s, 399 copies | 7 s, 600 copies |
| One broker joins | 29 s, 377 copies | 98 s, 573 copies |
| A tenth more join | 29 s, 10,780 copies | 97 s, 55,678 copies |
| Copies a broker after that | 352–381 | 528–566 |
| Slowest decision during repair | 36 ms | 241 ms |

## What went wrong

- The first balancer moved some copies twice: a broker that had just given one away was below the mean, and was refilled.
  Now only brokers near their rack's emptiest take.
- The broker's 3 s and the partition's 3 s ran one after the other. They now run together.

## Known limits

- Balancing widens the scatter. Partitions are taken copyset by copyset, but no giver goes far below the mean, so a newcomer
  needs many givers and ends with up to 75 peers instead of 20.
- A survey runs on the thread that fences. At 200,000 partitions a verdict can wait a quarter of a second behind one.

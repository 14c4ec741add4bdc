# Short turns, and the fair queue's tail

## The problem

cfeff3c held half the one-record rate of a6a1108 on one core, and missed a p99 of 50 ms with a third of that core idle. An independent check found two causes.

- **A turn's replies had no bound.** Reading stopped after 2 ms, but every client with an answer was written to, at 15 µs each. Peers waited meanwhile, and then released
  their own writes in one burst.
- **The [congested beat](gathering-under-congestion.md) kept itself up.** It grows when writes queue for ten beats, and reckoned that they wait four anyway. With a second round of
  syncs and [turns in pairs](paired-turns.md) they waited 8.3.

## What we built

- Clients get 1 ms of a turn. Replies come first, and visits get what is left, but an eighth at least.
- Turns are no longer paired. A write now crosses the links in the turn after each step, and a longer beat saves the same packets without a second mechanism.
- A connection pays for a dear visit over the next rounds, up to 20 ms of it.
- Visits that go first for being light get an eighth of their tenant's time at most.
- A visit whose socket was lent goes on as soon as that is back.

## Figures

Commit d52391c7 has the switches. Each row is one trial of 4 s at 110,000 one-record writes a second, on disk, with one core a broker, and no pairs. The machine's other cores were all busy, so
this is past the limit. Median, p99 and longest wait, in ms:

| | 1,000 producers | 3,000 producers |
|---|--:|--:|
| Turns of 2 ms | 80, 223, 454 | |
| Of 0.5 ms | 35, 165, 396 | |
| Of 1 ms | 40, 173, 347 | 111, 392, 786 |
| 1 ms for replies and another for visits | 41, 121, 241 | |
| 1 ms, and a slice of 0.1 ms for the journal's thread | 46, 132, 788 | |
| 1 ms, and nobody goes first | 35, 89, 177 | 79, 364, 857 |
| 1 ms, and no visit is charged over 0.1 ms | 34, 73, 139 | 103, 498, 1,021 |
| Both of those (with 1,000 producers, 0.5 ms and the slice too) | 32, 76, 153 | 85, 235, 452 |

## The tail

With a thousand connections a round of the queue takes tens of milliseconds, so losing one round doubles a wait. Two things made a connection lose several.

1. **It was charged for bad luck.** A visit is timed by the clock, and the journal's thread or an interrupt takes the core during a few in a hundred. The queue's front moves by
   200 µs a round, so 500 µs of that cost two rounds. Reading the thread's CPU time for each visit would cost a system call, and would still count the interrupts.
2. **It was overtaken without end.** A light connection starts two quanta ahead of the rest, which pays for about 25 visits, and the front stood still meanwhile. Among 3,000 producers
   that are alike, hundreds look light at any moment.

Neither shows with few connections, which is what the queue's tests had. Moving the front on with each overtaking visit was considered. All arrivals of a round have the same tag, so a
light producer would then wait for a whole round now and then.

## One queue, or two

If N connections cost r to read and w to answer, and a share s of the core is left for that, one queue has a round of N(r + w)/s. With a queue for each, a write waits for both, and the best that
can be had is N(√r + √w)²/s, or nearly twice as long. So replies go first. The single trials above could not tell the two apart.

## A second round for every loan

With socket threads a visit has two halves: one lends the socket, and one handles what was read. The second was queued as urgent, and we had taken that to mean at once. But the first had been charged, so its tag was behind
all of its round. The whole round was read, and only then handled, while the socket threads had nothing to read. The first half is now charged with the second, which passes its equals.

On a quiet 32-core machine, in one trial of 4 s each, as median and p99 in ms. The later commit also has [one round](one-round.md), so this step's own share is not known.

| Cores | Rate | 842559a2 | 3a6b8559 | The same, with turns of 2 ms |
|--:|--:|--:|--:|--:|
| 1 | 90,000 | 37, 100 at 100,000 | 18, 47 | 24, 64 |
| 1 | 120,000 | 64, 161 at 140,000 | 37, 86 | 28, 53 |
| 2 | 180,000 | 43, 99 | 22, 62 | 29, 62 |
| 2 | 240,000 | 134, 316 | 37, 89 | 55, 127 |
| 8 | 300,000 | 72, 171 at 320,000 | 24, 70 | 37, 95 |

## The beat

Without pairs a light load pays for a sync and for packets to its peers in every beat. At 15,000 writes a second with 5 ms of linger and one round, on a busy machine, one trial each:

| | Median, p99, ms | CPU a message, µs |
|---|--:|--:|
| cfeff3c, in two sittings | 15.7, 26 and 19.8, 44 | 57, 55 |
| A beat of 1 ms | 10.7, 21 | 63 |
| **1.5 ms** | 11.7, 19 | 57 |
| 2 ms | 12.7, 18 | 48 |

We took the shortest that costs no more than before. A trickle is answered every four turns, so it is still 6 ms.

One load pays for that. At 300,000 compressed records a second the disk took 308 MB a second where it took 203, and a record 11% more CPU. We take it that frames, being a quarter smaller, more often miss the 64 KB from which
their batches are written only once.

The congested beat stays, since it helped on a real network that we could not measure again. Its code is unchanged.

## With two rounds

One round became a setting that is off, after all of the above had been tuned with it. Commit 4a493fe3 measured two rounds ([the figures](figures-before-0.5.0/capacity.md)). A light load then waits as long as at cfeff3c, 16.3 ms, which is about seven
beats beyond its linger. So the longer beat gives back all that removing the pairs gained there, and **we have not shown that the congested beat no longer keeps itself up.** Neither 1 ms nor a larger share than ten was tried with two rounds.
At about the same p99, one core carries 1.3 to 1.4 times cfeff3c's rate, and two cores twice. With 3,000 producers no gain was shown.

## Not solved

- A link may still bring 4 MB in one turn, and a turn builds every answer that has fallen due, though it does not write them all.
- Near the limit the p99 is 2.5 to 3.5 times the median, and 6 times with 3,000 producers on two cores. Uneven keys load one broker more, but we have not shown that this is all.

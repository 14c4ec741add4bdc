# Resting between syncs

## The problem

A record took 112 to 131 µs in `rack-loss-stock`, where 0.4.0 takes 91 to 95. [Gathering on demand](gathering-on-demand.md) lets work gather once the data thread runs for 75% of the time.
A thread that [waits for its own syncs](sync-in-the-turn.md) never does: it goes from one sync straight to the next, sleeps in each, and looks 55 to 65% busy whatever its load. Every such round costs a sync, which is 100 µs of
CPU on this virtual disk, and a packet for each partner. Where syncs took over 0.3 ms it often handed them over as well, and then took a turn for each packet.

## How it was measured

On six cores of a machine that seven others shared, on its one disk, with 0.5.0's `shoal bench`: 120 producers with a linger of 5 ms, 133 partitions led by each broker, and a reader for each topic. **The nine brokers of the yardstick did not fit.**
The same build took 65 to 97 µs from one minute to the next, so counts say more than times. Builds but the releases had no link-time optimization. A loop of the idle class on each core kept compilers off it.
Before that, waits for a core made every build gather, and all looked alike.

## What a beat buys

Six brokers, 4,000 records a second each, four turns of 2 s.

| | CPU a record, µs | Median, ms | Context switches a record | Packets |
|---|--:|--:|--:|--:|
| Before | 140, 148, 149, 149 | 12.0, 10.0, 10.0, 10.5 | 0.71 to 0.94 | 3.7 to 4.3 |
| **With the rest** | 109, 119, 125, 127 | 12.4, 11.1, 10.2, 11.8 | 0.59 to 0.87 | 3.3 to 3.8 |
| A fixed beat of 1.5 ms, as in 0.4.0 | 95, 107, 110, 128 | 11.7, 13.8, 12.0, 12.6 | 0.56 to 0.61 | 3.2 |
| Of 2 ms | 89, 95, 97, 103 | 13.4, 13.5, 15.2, 13.7 | 0.50 | 3.0 |

So **CPU is bought with waiting,** and this step only chooses another point of one curve. A write meets the beat about four times.

## What we built

After a round of more than 0.25 ms of work, the thread rests for twice the excess, up to `gather.max.us`, and only with many producers (`server/src/data/rhythm.rs`). Syncs are handed over only if they take 0.75 ms, in place of 0.3.

| Option | Result |
|---|---|
| Rest as long as it has worked (`6bcbd0ee8`) | Without linger, 5,000 records a second on each of three brokers had a median of 4.2 and 4.8 ms against 2.0 and 2.3. That gives up what gathering on demand had won. |
| Only above a threshold of work | A beat makes rounds larger, so the same load had two stable states. |
| **Twice the excess** | That light load has 2.9 and 3.9 ms against 2.2 and 2.8, on a slow moment of the machine. There is one stable state. |
| Counting the syncs as busy time in the shortage | Not built. A thread on a slow volume would never reach the hand-over, which takes a third off its wait. |

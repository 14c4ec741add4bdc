# The guard after 0.5.0

The goals for `rack-loss-stock` were 80 µs a record with no longer a median, a p99 of 25 ms and no wait over 500 ms. The guard was to pass against 0.4.0 and 0.5.0.

Each comparison had a fresh machine of 32 cores, on which two builds took three turns at the guard's parts, with the newer one's rig and load. The verdict is the guard's own. *Host* is how long the cores waited for their host in a whole turn.

## Against 0.5.0: it fails

`5c2a286ea` went first, on a quiet host. The duel and `keyed` did not run. **The guard names two losses, which are in bold.**

| | | 0.5.0 | New | Goal |
|---|---|--:|--:|--:|
| | Host, s | 4, 12, 3 | 3, 26, 5 | |
| `rack-loss-stock` | CPU a record, µs | 119, 117, 115 | 105, 107, 105 | 80 |
| | **Median, ms** | 10.3, 10.0, 9.8 | **11.9, 12.7, 12.0** | No longer |
| | p99, ms | 33, 33, 33 | 35, 38, 37 | 25 |
| | Longest, ms | 580, 520, 483 | 520, 499, 511 | 500 |
| | A broker's memory, MB | 192, 178, 183 | 177, 183, 177 | |
| `many-logs` | CPU a record, µs | 198, 186, 193 | 166, 163, 172 | |
| | Median, ms | 15.2, 16.1, 15.0 | 14.6, 16.4, 15.7 | |
| | **p99, ms** | 32, 35, 37 | **31, 46, 45** | |
| | A broker's memory, MB | 542, 485, 549 | 416, 472, 450 | |
| `one-record` | Thousands a second | 123, 123, 146 | 134, 134, 146 | |

So a tenth of the CPU was won back, for 2 ms of the median. We take that for [the rests](resting-between-syncs.md), and the p99 of `many-logs` for [the dismissals](dismissing-helpers.md), since their own trials pointed that way. Neither was switched off here.
The goal was less CPU with no longer a median, so the rests are a trade and not a gain. Whether to keep them is still to be decided, by timing them alone on such a machine.

## Against 0.4.0: it fails

`a83c817ff` went first. It has [the rests](resting-between-syncs.md), [the dismissals](dismissing-helpers.md) and [the gaps](packets-follow-records.md). **The guard names three losses, which are in bold.**

| | | 0.4.0 | New |
|---|---|--:|--:|
| | Host, s | 599, 13, 7 | 8, 1,849, 29 |
| `rack-loss-stock` | CPU a record, µs | 92, 89, 93 | 108, 86, 103 |
| | Median, ms | 13.2, 13.1, 13.3 | 11.9, 176, 12.0 |
| | **p99, ms** | 36, 35, 33 | **36, 522, 44** |
| | Longest, ms | 525, 549, 541 | 544, 2,877, 627 |
| | A broker's memory, MB | 152, 157, 153 | 183, 191, 177 |
| `keyed` | Median, ms | 345, 1,036, 680 | 474, 153, 19 |
| | p99, s | 3.6, 5.3, 3.7 | 3.0, 6.3, 0.45 |
| | **CPU a record, µs** | 27, 18, 22 | **19, 28, 49** |
| `many-logs` | Median, ms | 6,238, 8,274, 9,839 | 15, 14, 15 |
| | p99, ms | 16,908, 18,498, 23,953 | 33, 30, 37 |
| | **CPU a record, µs** | 79, 92, 102 | **166, 154, 168** |
| `one-record` | Thousands a second | 146, 134, 134 | 104, 123, 146 |
| `lone` | Mean; p99, ms | 3.9, 2.8, 3.3; 11, 8, 9 | 2.1, 2.0, 1.9; 7, 7, 7 |
| `paced-150` | Median; p99, ms | 13, 6, 8; 30, 15, 369 | 6, 8, 7; 13, 331, 253 |
| `flood` | Written; read, MB a second | 178, 190, 279; 1,647, 4,202, 4,153 | 266, 243, 469; 4,626, 4,342, 4,490 |
| `flood-memory` | The same | 673, 877, 934; 3,775, 4,838, 4,630 | 1,264, 1,197, 1,240; 5,087, 5,107, 5,278 |

The new build always went first, and so had the fresher disk. Its second turn had a very busy host.

**What stands in the way.** In `keyed` and `many-logs`, CPU follows the wait in both builds: a broker that is seconds behind gets fuller batches. 0.4.0 is always that far behind in `many-logs`, so the guard compares unlike work there. We left its rule as it is.
In `rack-loss-stock` the quiet turns took 103 and 108 µs. [No part has over 15% of that](resting-between-syncs.md), and the beat that would reach 80 makes the median longer than its goal.

## The first fixes since 0.5.0

`141dae439` has none of those three changes, and went second.

| | | 0.5.0 | `141dae439` |
|---|---|--:|--:|
| | Host, s | 6, 364, 253 | 4, 930, 81 |
| `rack-loss-stock` | CPU a record, µs | 117, 117, 114 | 147, 117, 113 |
| | Median; p99, ms | 9.6, 10.3, 15.3; 31, 36, 64 | 10.8, 37.7, 13.3; 38, 156, 64 |
| `lone` | Mean, ms | 2.0, 2.2, 2.3 | 2.2, 3.1, 2.1 |
| `paced-150` | Median, ms | 8, 8, 6 | 7, 1,128, 1,453 |
| `flood` | Written, MB a second | 205, 205, 211 | 222, 139, 181 |
| `flood-memory` | The same | 1,160, 651, 858 | 1,141, 971, 1,071 |

We suspected that admission by followers' confirmations left a nearly full disk idle. [A modelled volume showed no such thing](resting-between-syncs.md#the-fixes-since-050-cost-no-cpu), and with the newer code going first, above, `paced-150` kept up in every turn.

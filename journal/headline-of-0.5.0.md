# The main job against 0.4.0, and how many deciders

## The problem

With eight [deciders](deciders.md) the headline had become slower than 0.4.0, and dearer. The default was lowered to four without a measurement.

## The count

`rack-loss-stock` at half its length: 14 s of warm-up, and 30 s, with the rack dark from second 5 to 25. So its p99 is higher than the full minute's. Release builds of 0a88f6ce and aaeb6b86 took turns on a quiet machine of 32 cores. No write failed.

| | Median, ms | p99 | Longest | CPU a message, µs | Memory, MB |
|---|---|---|---|---|---|
| 0.4.0 | 13.0, 13.8, 13.6 | 80, 56, 59 | 492, 536, 542 | 91, 97, 95 | 137, 150, 142 |
| One decider | 10.0, 9.8, 11.8 | 50, 46, 49 | 524, 510, 502 | 114, 116, 118 | 151, 156, 157 |
| Two, once | 10.2 | 50 | 514 | 119 | 169 |
| Four | 10.4, 14.1, 11.3 | 49, 73, 90 | 482, 488, 477 | 127, 113, 126 | 202, 199, 206 |

The host took 0.8 cores in the second run with four. Four miss the goal of 1.3 times the CPU, and one cannot hold a dense broker. **The default is two.**

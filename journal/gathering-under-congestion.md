# Gathering for longer while writes queue anyway

## The problem

On virtual machines whose network was short of packets a second, round trips rose from 2 ms to 20, and the slowest machines began to look ill. We were tuning
how slow a broker must be before it is blamed. But two runs on 150 brokers, in which nobody could be blamed, suggested that the queues need not be there at all:

| `gather.max.us` | Round trip, p50 and p99 | p99 | CPU a message | Packets a message |
|--:|--:|--:|--:|--:|
| 1,000 | 20, 98 ms | 311 ms | 63 µs | 3.1 |
| 4,000 | 9, 61 ms | 193 ms | 36 µs | 2.3 |

The hosts also took less CPU during the second, so not all of that is the setting's. Waiting longer made writes quicker, because frames and syncs were fuller. On a
quiet network [the same setting](gathering.md) only adds to every write, so no fixed value is right.

## The options

| | |
|---|---|
| Leave it to the operator | It was in the sizing guide already. Congestion comes and goes with other tenants, and nobody changes a setting by the minute. |
| Read the producers' linger from their batches' timestamps | Not built. A client would choose it, and a batch of one record says nothing. |
| Send on a link only when its last frame is answered | Not built. It would save no syncs, and would cost a far zone a round trip. |
| A share of the time that a write takes | By arithmetic, a zone 15 ms away would pay 30% more for nothing. |
| **A share of the time that a write takes beyond the quickest ever seen** | Chosen, as in TCP Vegas. Distance is in the quickest write too. |

Ten times a second the limit goes up by a quarter if most writes queued for over ten times the limit, and otherwise down, between `gather.max.us` and
`gather.congested.max.us`. That follows the median without keeping any waits, so one slow follower does not move it, and the quarter second of a rack's loss
moves it by two steps. It is only a limit: producers that wait for their answers still get no gathering.

## Figures

45 brokers on nine virtual machines, 225,000 writes a second with a linger of 50 ms, and 45 s with no fault. The runs were made in the order off, on, on, off, off, on.

| | Off | On |
|---|--:|--:|
| p50, ms | 61, 63, 62 | 58, 58, 59 |
| p99, ms | 120, 142, 135 | 101, 99, 115 |
| Longest, ms | 265, 376, 317 | 247, 302, **516** |
| The network's round trip, p99, ms | 35, 45, 42 | 24, 21, 29 |
| CPU a message, µs | 55, 53, 54 | 50, 50, 50 |
| Packets a message | 3.65, 3.62, 3.64 | 3.54, 3.55, 3.53 |

No leader moved in any of them. On a quiet machine `steady` had a p99 of 16.5, 17.0 and 31.7 ms with it, the last while the host took CPU away, and 20.4, 19.8 and 20.4 ms
at 02ccf13. Its median was 10.7, 10.8 and 12.6 ms against 11.0 to 11.5. So it is on by default.

## Wrong guesses, and what is not known

- We expected most of the fixed setting's saving in CPU, and got a sixth of it. The limit stops rising once the queues have shrunk.
- At [full size](scale-runs.md) it showed no gain: the quiet minute had a p99 of 142 ms with it and 124 ms without, a quarter of an hour later on a calmer network. Packets were
  the same, so it hardly acted. It did not save the one-record load either, whose load machines were the limit.
- The quickest write is never forgotten. After a lasting change for the slower, or beside a topic with one copy, a broker gathers more than it need until it restarts. That costs
  a write up to about 13 ms, and only one that takes over 10 ms anyway.

# An upgrade under load, and the calm cost since 0.2.0

**The questions.** What does an upgrade from 0.2.0 do to writers? And is the build that adds transactions, 0.3.0-dev at `edeec641`, no worse than 0.2.0 when nothing fails?

**The upgrade meets its goals. The calm goal is missed: a message takes a fifth more CPU.**

## Method

[The yardstick](../lab/yardstick/README.md) of the new build, with `--warmup 20`, on one virtual machine with 32 AMD EPYC cores and Linux 6.18 that ran nothing else.
Kafka was not run. "Stolen" is how long the cores waited for the host, in all. The upgrade is:

```text
FROM=/old/shoal TO=/new/shoal lab/yardstick/yardstick run rolling lab/yardstick/upgrading --warmup 20
```

These are all the runs, in their order. Each exited with 0, and none had a failed write or a violation.

| Workload | Build | p50, ms | p99 | p99.9 | Longest | Read p99 | New leaders, s | CPU a message, µs | Broker, MB | Stolen, s |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `steady` | 0.2.0 | 18.3 | 31.5 | 43.6 | 63 | 29.0 | | 122 | 120 | 20 |
| `steady` | new | 16.4 | 33.2 | 50.7 | 84 | 31.3 | | 135 | 120 | 76 |
| upgrade | both | 24.0 | 52.8 | 80.3 | 219 | 46.0 | ≤ 0.06 | 135 | 141 | 174 |
| `steady` | 0.2.0 | 18.8 | 38.0 | 56.3 | 81 | 33.2 | | 121 | 117 | 69 |
| `steady` | new | 13.4 | 22.2 | 38.8 | 63 | 22.0 | | 146 | 139 | 2 |
| upgrade | both | 15.0 | 31.4 | 45.5 | 116 | 28.1 | ≤ 0.06 | 130 | 151 | 2 |
| `steady` | 0.2.0 | 16.6 | 30.2 | 66.6 | 94 | 27.3 | | 113 | 134 | 1 |
| `steady` | new | 13.9 | 34.4 | 135.3 | 205 | 31.3 | | 151 | 143 | 2 |
| upgrade | both | 14.3 | 28.8 | 40.1 | 108 | 25.9 | ≤ 0.06 | 125 | 155 | 1 |
| `blackout` | new | 17.4 | 4,280 | 4,690 | 5,165 | 4,301 | | 127 | 123 | 2 |
| `rack-loss-stock` | new | 12.6 | 36.7 | 217.2 | 386 | 34.9 | 0.24 | 105 | 169 | 1 |
| `rack-loss-stock` | new | 12.5 | 31.1 | 209.9 | 508 | 30.2 | 0.26 | 95 | 161 | 1 |
| `rack-loss-stock` | new | 12.5 | 31.9 | 213.9 | 536 | 30.8 | 0.26 | 105 | 161 | 1 |

## What they show

- **The upgrade.** Its p99 was 1.6, 1.4 and 0.8 times that of the calm run just before it, against a goal of 2. No write took 1 s. The first run, which the host disturbed, is 2.4 times the best calm one.
  In each, a broker logged `cluster version raised from 9 to 10 on request`. The calm runs' clients have the quick settings, and those of the upgrade the stock ones. No consumer group took part.
- **CPU.** The new build takes 135 to 151 µs a message, and 0.2.0 takes 113 to 122. The ranges do not meet, and the medians differ by 21%. In the one pair that the host left alone it is 34%. The cause was not looked for.
- **Calm waits.** The median is lower, 13.9 ms against 18.3, though the host disturbed two runs of 0.2.0 and only one of the new build. The p99s overlap. One new run had a longest wait of 205 ms, twice any of 0.2.0, with almost nothing stolen.
- **Memory** was 139 MB against 120 in the median, and the ranges overlap.
- **Losses of power** needed no operator. After the blackout of 3 s, every partition had its copies 1.3 s after the power returned, and after the rack's loss in 3.4 to 4.5 s.

The load's cores were 79 to 91% busy, so some of each wait is the clients'. `rack-loss` was not run, for lack of time.

## Earlier figures

The README gave 89 µs a message when nothing fails, from an earlier build on another machine. It now gives the worst of these three runs.

The row of `rack-loss-stock` that these runs replace in [the benchmarks](figures-before-0.5.0/benchmarks.md) had p99s of 29, 46 and 31 ms, longest waits of 547, 634 and 1,026 ms, and 84, 77 and 79 µs a message.

# What the bug fixes cost

Each [bug's entry](bugs.md) tells its own cost in waits, availability and format. This is their sum under the yardstick's `rack-loss-stock`, with all other work since `a6a1108`.
The two commits took turns on a quiet machine with 32 cores, each with its own yardstick:

```
yardstick/yardstick run rack-loss-stock target/release/shoal --warmup 5 --give-up 130
```

| | `a6a1108` | `26eda01` |
|---|--:|--:|
| The writes' p99, in ms | 83, 60, 45 | 76, 48, 63 |
| The longest wait, in ms | 852, 696, 498 | 691, 817, 725 |
| CPU a message, in µs | 101, 96, 100 | 98, 98, 95 |
| The readers' p99: median and range, in ms | 108 (79 to 108) | 152 (87 to 156) |
| Failed writes, and violations | None | None |

Three runs show no difference for writers. Readers may be slower. The load was itself about 90% busy, so the waits are not the brokers' alone.
**`steady`, `stalls` and `hiccups` were not run.** Nor was the loss of one machine, which is now fenced after 3 s, where it took 0.5 s.

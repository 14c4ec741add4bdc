# What the bug fixes cost

Each [bug's entry](bugs/README.md) tells its own cost in waits, availability and format. This is their sum under the yardstick's `rack-loss-stock`, with all other work since `a6a1108`.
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
**The loss of one machine was not run.** It is now fenced after 3 s, where it took 0.5 s.

## A cluster that is well

The same command with `--give-up 170` ran three more workloads, three times each and in turn. No run had a failed write or a violation, and no leader moved.

| | | `a6a1108` | `51b49a6` |
|---|---|--:|--:|
| `steady` | The writes' p99, in ms | 23, 17, 29 | 17, 21, 17 |
| | The readers' p99, in ms | 31, 21, 36 | 21, 24, 22 |
| | CPU a message, in µs | 105, 103, 100 | 103, 109, 104 |
| `stalls` | The writes' p99, in s | 1.77, 1.75, 1.75 | 1.97, 1.94, 1.95 |
| | The longest wait, in s | 2.26, 2.25, 2.22 | 2.53, 2.26, 2.32 |
| `hiccups` | The writes' p99, in ms | | 50, 51, 50 |
| | Copies that left an in-sync set | | None |

`steady` shows no difference. Writes wait 0.2 s longer through a stall. The yardstick of `a6a1108` ended with an error on `hiccups`, so that has no figures.

## Two rounds for a write

Since `51b49a6`, a write is acknowledged only after [a second round of syncs](bugs/lone-replica-hides-the-tail.md), and reads need [a lease](bugs/expired-records-return.md). These runs were not in turn with those above, but on the same kind of machine.
No run had a failed write or a violation, and no leader moved.

| | | `51b49a6` | `228b258` |
|---|---|--:|--:|
| `stalls` | The writes' median, in ms | 11.5, 11.6, 11.3 | 17.8, 16.9, 16.7 |
| | The writes' p99, in s | 1.97, 1.94, 1.95 | 2.09, 2.00, 2.00 |
| | CPU a message, in µs | 91, 92, 92 | 106, 99, 98 |
| `hiccups` | The writes' median, in ms | 10.8, 10.7, 10.7 | 15.9, 15.5, 15.6 |
| | The writes' p99, in ms | 50, 51, 50 | 67, 63, 68 |
| | Copies that left an in-sync set | None | None |

**So a write takes about half as long again.**

These runs did take turns. The host was short of CPU during the last two of `8dca57b`, so only the first pair compares well. No run had a failed write or a violation.

| | | `a6a1108` | `8dca57b` |
|---|---|--:|--:|
| `steady` | The writes' median, in ms | 11.4, 11.0, 12.0 | 15.8, 18.9, 25.5 |
| | The writes' p99, in ms | 34, 29, 36 | 45, 103, 44 |
| | CPU a message, in µs | 112, 102, 109 | 110, 110, 103 |
| `rack-loss-stock` | The writes' p99, in ms | 44, 59, 59 | 49, 105, 111 |
| | The longest wait, in ms | 703, 832, 724 | 520, 905, 1,109 |
| | Until new leaders, in s | 0.27, 0.25, 0.28 | 0.24, 0.27, 0.24 |

## After the rule for droughts

A leader now [resigns if its writes stay overdue](bugs/slow-and-lossy-leader.md), so the calm workloads were run again, three times each at `0b536c85`, and not in turn with another commit. No leader moved, no write failed, and in `hiccups` no copy left an in-sync set.

| | The writes' median, in ms | The writes' p99, in ms | CPU a message, in µs |
|---|--:|--:|--:|
| `stalls` | 17.4, 22.0, 17.3 | 2,048, 2,017, 1,962 | 103, 103, 99 |
| `hiccups` | 15.8, 17.1, 15.6 | 65, 74, 58 | 112, 112, 109 |

The evidence against a lagging broker is now renewed, so they were run once more in the same way, at `43b6a15`. Again no leader moved, no write failed, and in `hiccups` no copy left an in-sync set. The host was short of CPU in the first run.

| | The writes' median, in ms | The writes' p99, in ms | CPU a message, in µs |
|---|--:|--:|--:|
| `stalls` | 26.8, 16.7, 20.2 | 2,093, 1,983, 2,044 | 104, 98, 107 |
| `hiccups` | 20.8, 16.6, 16.5 | 80, 71, 72 | 113, 114, 121 |

## After the lease lost its term

Every fetch that finds records waiting now [has its leader confirmed](bugs/lease-outlasts-a-suspension.md), which slows a consumer that is behind beside a far or dead follower. In a cluster that is well, three runs of each commit in turn show no difference.
No leader moved, no write failed, and no copy left an in-sync set. The host was somewhat short of CPU, above all in the first run. `stalls` was not run.

| | | `4cce615` | `4764f56` |
|---|---|--:|--:|
| `steady` | The writes' p99, in ms | 87, 49, 54 | 47, 45, 50 |
| | The readers' p99, in ms | 65, 44, 49 | 46, 46, 50 |
| | CPU a message, in µs | 99, 100, 100 | 99, 98, 95 |
| `hiccups` | The writes' p99, in ms | 144, 72, 85 | 88, 71, 80 |
| | The readers' p99, in ms | 110, 58, 73 | 86, 71, 79 |

# The benchmarks before the first release

These were the manual's figures until release 0.2.0: every run of each series, beside the first whole version and Kafka.

Shoal beside its own baseline and Apache Kafka 4.4.0, under one load, one set of faults and one history check:
[the yardstick](../lab/yardstick/README.md). Other measurements are in [capacity.md](figures-before-0.5.0/capacity.md) (wait against rate, and
neighbours), [scale.md](figures-before-0.5.0/scale.md), [retention.md](figures-before-0.5.0/retention.md), [endurance.md](figures-before-0.5.0/endurance.md) and [clients.md](../docs/guides/clients.md).

Most of this page is of `c366795`. The losses of a rack and of a machine, with stock clients too, were [measured again later](#losses-of-power-on-a-later-build).

![The wait second by second through a rack loss](first-series/rack-loss.svg)

When the controller's rack lost power, the p99 over the minute was 54 to 73 ms, against the baseline's 82 to 93 ms and Kafka's 7.4 to
16.8 s. Read that with the longest wait, 1.3 s against Kafka's 10 to 20 s: writes caught at the dead rack still wait out the client's 1 s
time-out, but they are too few for the p99 to see. No run of Shoal had a failed write or a violation.

**Four goals are missed:**

| | Goal | Shoal's three runs | What stands in the way |
|---|--:|--:|---|
| CPU a message, steady | 85 µs | 89, 87, 88 µs | A request to read and a reply to send for nearly every message. `gather.max.us=1300` saves about 6% more, for [2 ms of wait](paired-turns.md). |
| p99 on three cores | 50 ms | 193, 82, 71 ms | The cores are full, and turns grow until the work fits. Kafka's p99 there is over 40 s. |
| Longest wait, crash | 600 ms | 631, 585, 641 ms | New leaders take 0.08 s at most. The load's JVM [compiles its code again](the-second-spike.md) after its first error, with cores that it lacks. In one run with that turned off, it was 72 ms. |
| Longest wait, rolling restart | 500 ms | 888, 665, 664 ms | The same. Only the seven seconds after the first of nine stops have a p99 over 100 ms. With it turned off, 366 ms. |

**Worse than the baseline:** the median write waits 3 ms longer, which is the price of [gathering](gathering.md), and a broker's
peak memory is up to 46 MB higher (154 MB in stalls). Its longest waits in a crash were 679, 521 and 227 ms, so Shoal is no better there, and may be worse. The same
goes for stale-leader.

## How it was measured

**The machines** are virtual, with 32 AMD EPYC cores, 125 GB of memory, Linux 7.3 and ext4 on a virtual disk. They ran nothing
else, but their hosts have other tenants: "stolen" is how long a run's cores waited for the host, in all. The runs in one table were on one
machine. Nine brokers in three racks share 16 cores and the one disk, and the load has the other 16. There is no network between them but
the kernel's, so real machines add their round trips.

**The load** is 45,000 messages a second from 120 idempotent Java producers with `acks=all`, into 1,200 partitions of three
copies, with a consumer at the tail of each. A wait runs from when a write was due to its acknowledgement. All systems'
clients have [the quick settings](../docs/guides/clients.md), except in `rolling`. The firehose and the crowds have [loads of their own](../lab/yardstick/workloads).

**The brokers.** Shoal has its default settings, and syncs every write before it acknowledges. The baseline is its first whole version,
commit 6c9468c. Kafka acknowledges from memory. `kafka` is stock, and `kafka-quick` has a 3 s session, which is as quick as 2 s stalls allow.

**To repeat it**, as root:

```text
cargo xtask compare run > runs.csv       # Kafka, the baseline and Shoal in turn, three times for each workload
cargo xtask compare report runs.csv      # the tables below, and the plot
```

Name workloads after `run` for a part of it. Our runs are in [runs.csv](first-series/runs.csv), and none that ended was left out or
repeated. The series `final` is of commit c366795. To save time, it has no baseline in `rolling` and `three-cores`, and no Kafka in stalls,
stale-leader and blackout. There Kafka took turns with an earlier commit, in the series `faults-1`.

Kafka's steady p99 was 186 to 232 ms here, and 69 to 83 ms in the yardstick's own runs. Shoal's 15.5 ms is under a quarter of either, and its
read p99 under a third.

## The goals, and every run

A goal is met only if the worst run meets it, and no run has a failed write or a violation. A failed write counts as a wait of 1,000 s.

<!-- report -->

| Workload | Series | Figure | Goal | Shoal's worst | Baseline's worst | Kafka's best |  |
|---|---|---|--:|--:|--:|--:|---|
| rack-loss | final | p99, ms | ≤ 1,600 | 72.5 | 93 | 7,434 | met |
| rack-loss | final | p99, ms | ≤ 1/3 of Kafka's | 72.5 | 93 | 7,434 | met |
| rack-loss | final | Longest, ms | ≤ 3,000 | 1,319 | 1,546 | 9,986 | met |
| rack-loss | final | New leaders, s | ≤ 1 | 0.26 | 0.28 | 5.73 | met |
| crash | final | Longest, ms | ≤ 600 | 641 | 679 | 5,509 | **missed** |
| crash | final | New leaders after a kill, s | ≤ 0.3 | 0.08 | 0.09 | 3.08 | met |
| stalls | faults-1 | Leader moves | ≤ 0 | 0 |  | 0 | met |
| stalls | faults-1 | Longest, ms | ≤ 2,700 | 2,421 |  | 2,845 | met |
| stalls | final | Leader moves | ≤ 0 | 0 | 0 |  | met |
| stalls | final | Longest, ms | ≤ 2,700 | 2,365 | 2,558 |  | met |
| stale-leader | faults-1 | Longest, ms | ≤ 5,000 | 3,609 |  | 7,930 | met |
| stale-leader | faults-1 | Read p99, ms | ≤ 5,000 | 954 |  | 15,950 | met |
| stale-leader | final | Longest, ms | ≤ 5,000 | 4,244 | 3,871 |  | met |
| stale-leader | final | Read p99, ms | ≤ 5,000 | 876 | 349 |  | met |
| blackout | faults-1 | Longest, ms | ≤ 8,000 | 5,063 |  | 1,000,342 | met |
| blackout | final | Longest, ms | ≤ 8,000 | 5,599 | 6,758 |  | met |
| rolling | final | Longest, ms | ≤ 500 | 888 |  |  | **missed** |
| steady | final | p99, ms | ≤ 1/4 of Kafka's | 15.5 | 50.6 | 186 | met |
| steady | final | Read p99, ms | ≤ 1/3 of Kafka's | 19.9 | 47.3 | 187 | met |
| steady | final | CPU a message, µs | ≤ 1/4 of Kafka's | 88.8 | 194 | 341 | **missed** |
| steady | final | Broker, MB | ≤ 128 | 121 | 88 | 1,365 | met |
| three-cores | final | Writes a second | ≥ 44,550 | 45,000 |  | 54,950 | met |
| three-cores | final | p99, ms | ≤ 50 | 193 |  | 40,665 | **missed** |
| firehose | final | Writes a second | ≥ 1,485,000 | 1,499,807 | 1,273,413 | 1,500,371 | met |
| firehose | final | CPU a message, µs | ≤ 1/2 of Kafka's | 1.6 | 2.17 | 5.3 | met |
| firehose | final | p99, ms | ≤ 1/2 of Kafka's | 31.2 | 8,929 | 127 | met |
| crowd | final | Forms, s | ≤ 10 | 1.3 | 1.3 |  | met |
| crowd | final | Topics made, s | ≤ 5 | 1.9 | 1.7 |  | met |
| crowd | final | Broker, MB | ≤ 64 | 14 | 11 |  | met |
| crowd | final | New leaders after a kill, s | ≤ 0.5 | 0.12 | 0.1 |  | met |
| crowd | final | New leaders, s | ≤ 2 | 0.48 | 0.68 |  | met |
| crowd | final | Whole again, s | ≤ 20 | 2.41 | 2.63 |  | met |
| crowd-stalls | final | Forms, s | ≤ 10 | 1.3 | 1.3 |  | met |
| crowd-stalls | final | Topics made, s | ≤ 5 | 1.6 | 1.8 |  | met |
| crowd-stalls | final | Broker, MB | ≤ 64 | 9 | 7 |  | met |
| crowd-stalls | final | Leader moves | ≤ 0 | 0 | 0 |  | met |

### rack-loss, final

| System | Warm-up, s | Writes a second | p50, ms | p99, ms | Longest, ms | Read p99, ms | New leaders, s | Whole again, s | Leader moves | CPU a message, µs | Broker, MB | Load busy | Failed | Violations | Stolen, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| kafka-quick | 60 | 44,953 | 204 | 15,352 | 19,661 | 15,262 | 5.83 | 16 | 525 | 287 | 1,401 | 0.85 | 0 | 0 | 177 |
| baseline 6c9468c | 40 | 45,007 | 9.5 | 82 | 1,300 | 157 | 0.27 | 1.96 | 400 | 156 | 117 | 0.92 | 0 | 0 | 201 |
| shoal c366795 | 40 | 45,017 | 10.4 | 72.5 | 1,278 | 134 | 0.26 | 2.16 | 400 | 82.3 | 132 | 0.79 | 0 | 0 | 1 |
| kafka-quick | 60 | 45,004 | 124 | 16,810 | 19,956 | 16,687 | 5.73 | 13.2 | 529 | 303 | 1,388 | 0.86 | 0 | 0 | 2 |
| baseline 6c9468c | 40 | 44,960 | 7.4 | 93 | 1,546 | 156 | 0.24 | 1.77 | 400 | 165 | 109 | 0.89 | 0 | 0 | 2 |
| shoal c366795 | 40 | 45,043 | 10.3 | 68.5 | 1,269 | 174 | 0.24 | 2.27 | 400 | 80.3 | 132 | 0.78 | 0 | 0 | 1 |
| kafka-quick | 60 | 45,030 | 105 | 7,434 | 9,986 | 7,348 | 7.21 | 13.4 | 398 | 306 | 1,395 | 0.85 | 0 | 0 | 5 |
| baseline 6c9468c | 40 | 45,037 | 7.4 | 86.9 | 1,199 | 183 | 0.28 | 2.5 | 400 | 165 | 124 | 0.89 | 0 | 0 | 4 |
| shoal c366795 | 40 | 44,983 | 10.3 | 54 | 1,319 | 118 | 0.25 | 2.18 | 400 | 81.6 | 129 | 0.79 | 0 | 0 | 1 |

### crash, final

| System | Warm-up, s | Writes a second | p50, ms | p99, ms | Longest, ms | Read p99, ms | New leaders after a kill, s | Whole again, s | Leader moves | CPU a message, µs | Broker, MB | Load busy | Failed | Violations | Stolen, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| kafka-quick | 60 | 44,881 | 132 | 3,529 | 5,509 | 3,250 | 3.08 | 15.2 | 132 | 338 | 1,415 | 0.83 | 0 | 0 | 5 |
| baseline 6c9468c | 20 | 44,976 | 9.6 | 101 | 679 | 258 | 0.05 | 2.41 | 133 | 169 | 85 | 0.89 | 0 | 0 | 19 |
| shoal c366795 | 20 | 44,976 | 10.7 | 90.8 | 631 | 131 | 0.08 | 2.33 | 133 | 91.4 | 106 | 0.83 | 0 | 0 | 6 |
| kafka-quick | 60 | 44,338 | 148 | 4,026 | 6,357 | 3,734 | 3.27 | 16.1 | 154 | 345 | 1,433 | 0.82 | 0 | 0 | 7 |
| baseline 6c9468c | 20 | 44,946 | 22.2 | 107 | 521 | 170 | 0.09 | 4.27 | 133 | 156 | 100 | 0.95 | 0 | 0 | 316 |
| shoal c366795 | 20 | 45,024 | 16.5 | 111 | 585 | 151 | 0.04 | 3.72 | 133 | 126 | 123 | 0.92 | 0 | 0 | 187 |
| kafka-quick | 60 | 44,880 | 189 | 3,533 | 5,771 | 3,246 | 3.2 | 16.6 | 141 | 320 | 1,414 | 0.8 | 0 | 0 | 117 |
| baseline 6c9468c | 20 | 44,988 | 10 | 49.2 | 227 | 60.3 | 0.06 | 2.77 | 133 | 168 | 87 | 0.88 | 0 | 0 | 56 |
| shoal c366795 | 20 | 45,029 | 10.6 | 55.1 | 641 | 74.5 | 0.03 | 1.66 | 133 | 80.5 | 98 | 0.77 | 0 | 0 | 32 |

### stalls, faults-1

| System | Warm-up, s | Writes a second | p50, ms | p99, ms | Longest, ms | Read p99, ms | Whole again, s | Leader moves | CPU a message, µs | Broker, MB | Load busy | Failed | Violations | Stolen, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| shoal 6c58d47 | 20 | 44,939 | 10.7 | 1,859 | 2,421 | 1,860 | 0.74 | 0 | 128 | 141 | 0.87 | 0 | 0 | 14 |
| kafka-quick | 60 | 44,998 | 223 | 2,552 | 3,830 | 2,517 | 0.05 | 0 | 287 | 1,382 | 0.84 | 0 | 0 | 84 |
| shoal 6c58d47 | 20 | 45,020 | 10.4 | 1,796 | 2,249 | 1,799 | 0.18 | 0 | 114 | 131 | 0.86 | 0 | 0 | 1 |
| kafka-quick | 60 | 45,009 | 168 | 2,429 | 3,465 | 2,427 | 0.08 | 0 | 305 | 1,378 | 0.85 | 0 | 0 | 28 |
| shoal 6c58d47 | 20 | 45,046 | 10.5 | 1,793 | 2,300 | 1,797 | 0.25 | 0 | 117 | 134 | 0.87 | 0 | 0 | 5 |
| kafka-quick | 60 | 44,964 | 103 | 2,236 | 2,845 | 2,240 | 0 | 0 | 309 | 1,365 | 0.84 | 0 | 0 | 1 |

### stalls, final

| System | Warm-up, s | Writes a second | p50, ms | p99, ms | Longest, ms | Read p99, ms | Whole again, s | Leader moves | CPU a message, µs | Broker, MB | Load busy | Failed | Violations | Stolen, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| baseline 6c9468c | 20 | 45,028 | 14.7 | 1,900 | 2,558 | 1,910 | 2.36 | 0 | 160 | 109 | 0.89 | 0 | 0 | 126 |
| shoal c366795 | 20 | 45,027 | 12 | 1,760 | 2,253 | 1,770 | 0.24 | 0 | 93.6 | 151 | 0.77 | 0 | 0 | 53 |
| baseline 6c9468c | 20 | 44,999 | 8.5 | 1,791 | 2,357 | 1,795 | 0.76 | 0 | 153 | 116 | 0.73 | 0 | 0 | 57 |
| shoal c366795 | 20 | 44,992 | 10.4 | 1,722 | 2,365 | 1,728 | 0.46 | 0 | 76.1 | 154 | 0.59 | 0 | 0 | 36 |
| baseline 6c9468c | 20 | 44,988 | 12.1 | 1,803 | 2,378 | 1,802 | 0.26 | 0 | 147 | 108 | 0.62 | 0 | 0 | 2 |
| shoal c366795 | 20 | 45,042 | 10.1 | 1,706 | 2,208 | 1,708 | 0.19 | 0 | 66.9 | 137 | 0.59 | 0 | 0 | 1 |

### stale-leader, faults-1

| System | Warm-up, s | Writes a second | p50, ms | p99, ms | Longest, ms | Read p99, ms | New leaders, s | Whole again, s | Leader moves | CPU a message, µs | Broker, MB | Load busy | Failed | Violations | Stolen, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| shoal 6c58d47 | 20 | 44,982 | 10.6 | 186 | 3,609 | 186 | 3.07 | 2.22 | 133 | 123 | 112 | 0.91 | 0 | 0 | 8 |
| kafka-quick | 60 | 44,986 | 148 | 5,382 | 7,930 | 18,055 | 3.01 | 9.39 | 141 | 326 | 1,395 | 0.88 | 0 | 0 | 17 |
| shoal 6c58d47 | 20 | 44,989 | 10 | 211 | 3,369 | 183 | 3.05 | 2.38 | 133 | 117 | 97 | 0.86 | 0 | 0 | 1 |
| kafka-quick | 60 | 45,054 | 114 | 4,248 | 9,298 | 15,950 | 3.34 | 9.18 | 112 | 332 | 1,403 | 0.9 | 0 | 0 | 4 |
| shoal 6c58d47 | 20 | 45,011 | 10 | 945 | 3,502 | 954 | 3.04 | 2.14 | 133 | 119 | 111 | 0.87 | 0 | 0 | 1 |
| kafka-quick | 60 | 45,018 | 100 | 7,451 | 9,773 | 17,088 | 3.3 | 9.74 | 131 | 328 | 1,393 | 0.91 | 0 | 0 | 1 |

### stale-leader, final

| System | Warm-up, s | Writes a second | p50, ms | p99, ms | Longest, ms | Read p99, ms | New leaders, s | Whole again, s | Leader moves | CPU a message, µs | Broker, MB | Load busy | Failed | Violations | Stolen, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| baseline 6c9468c | 20 | 45,016 | 8.6 | 191 | 3,320 | 165 | 3.07 | 1.58 | 133 | 155 | 87 | 0.76 | 0 | 0 | 2 |
| shoal c366795 | 20 | 44,956 | 10.4 | 250 | 3,535 | 325 | 3.05 | 2.2 | 133 | 85 | 106 | 0.77 | 0 | 0 | 2 |
| baseline 6c9468c | 20 | 45,062 | 9.1 | 320 | 3,400 | 349 | 3.04 | 2.06 | 133 | 165 | 82 | 0.86 | 0 | 0 | 43 |
| shoal c366795 | 20 | 45,084 | 10.9 | 816 | 4,244 | 876 | 3.03 | 2.5 | 133 | 90.8 | 120 | 0.85 | 0 | 0 | 17 |
| baseline 6c9468c | 20 | 45,022 | 9.6 | 240 | 3,871 | 289 | 3.06 | 2.17 | 133 | 165 | 84 | 0.87 | 0 | 0 | 26 |
| shoal c366795 | 20 | 44,997 | 10.7 | 332 | 3,547 | 332 | 3.05 | 2.02 | 133 | 97.8 | 104 | 0.83 | 0 | 0 | 10 |

### blackout, faults-1

| System | Warm-up, s | Writes a second | p50, ms | p99, ms | Longest, ms | Read p99, ms | Whole again, s | Leader moves | CPU a message, µs | Broker, MB | Load busy | Failed | Violations | Stolen, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| shoal 6c58d47 | 20 | 45,006 | 12.7 | 4,160 | 5,063 | 4,239 | 1.22 | 292 | 112 | 118 | 0.86 | 0 | 0 | 3 |
| kafka-quick | 60 | 44,837 | 1,095 | 20,251 | 1,000,342 | 19,808 | 18 | 1,168 | 301 | 1,372 | 0.7 | 258 | 5,094,536 | 1 |
| shoal 6c58d47 | 20 | 44,963 | 11.9 | 3,758 | 4,977 | 4,039 | 0.66 | 1,080 | 110 | 105 | 0.85 | 0 | 0 | 2 |
| kafka-quick | 60 | 44,896 | 1,478 | 20,365 | 1,000,342 | 20,152 | 16.8 | 1,053 | 302 | 1,377 | 0.67 | 3 | 5,086,381 | 6 |
| shoal 6c58d47 | 20 | 44,976 | 11.4 | 3,676 | 4,776 | 4,014 | 0.61 | 1,072 | 108 | 103 | 0.83 | 0 | 0 | 1 |
| kafka-quick | 60 | 44,755 | 1,189 | 20,005 | 1,000,342 | 19,628 | 17.4 | 1,070 | 305 | 1,367 | 0.7 | 295 | 5,091,702 | 1 |

### blackout, final

| System | Warm-up, s | Writes a second | p50, ms | p99, ms | Longest, ms | Read p99, ms | Whole again, s | Leader moves | CPU a message, µs | Broker, MB | Load busy | Failed | Violations | Stolen, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| baseline 6c9468c | 20 | 44,965 | 11.8 | 5,636 | 6,758 | 5,890 | 1.97 | 1,181 | 149 | 103 | 0.82 | 0 | 0 | 32 |
| shoal c366795 | 20 | 44,980 | 12 | 4,366 | 5,599 | 4,592 | 1.11 | 1,141 | 95.7 | 117 | 0.82 | 0 | 0 | 9 |
| baseline 6c9468c | 20 | 45,066 | 11.5 | 5,398 | 6,500 | 5,583 | 1.96 | 1,112 | 153 | 103 | 0.84 | 0 | 0 | 10 |
| shoal c366795 | 20 | 45,011 | 12.5 | 4,157 | 5,202 | 4,416 | 0.98 | 877 | 102 | 121 | 0.85 | 0 | 0 | 4 |
| baseline 6c9468c | 20 | 44,991 | 10.6 | 4,928 | 6,009 | 5,136 | 1.46 | 1,185 | 156 | 99 | 0.85 | 0 | 0 | 3 |
| shoal c366795 | 20 | 44,979 | 11.7 | 4,137 | 5,325 | 4,354 | 0.77 | 1,084 | 94.5 | 117 | 0.82 | 0 | 0 | 3 |

### rolling, final

| System | Warm-up, s | Writes a second | p50, ms | p99, ms | Longest, ms | Read p99, ms | New leaders, s | Whole again, s | Leader moves | CPU a message, µs | Broker, MB | Load busy | Failed | Violations | Stolen, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| shoal c366795 | 20 | 45,023 | 11.1 | 67.1 | 888 | 116 | 0.06 | 0.77 | 1,200 | 105 | 124 | 0.82 | 0 | 0 | 59 |
| shoal c366795 | 20 | 44,975 | 12.3 | 82.2 | 665 | 155 | 0.07 | 1.14 | 1,200 | 116 | 124 | 0.89 | 0 | 0 | 68 |
| shoal c366795 | 20 | 44,987 | 18.1 | 105 | 664 | 152 | 0.07 | 1.28 | 1,200 | 129 | 124 | 0.9 | 0 | 0 | 240 |

### steady, final

| System | Warm-up, s | Writes a second | p50, ms | p99, ms | Longest, ms | Read p99, ms | Leader moves | CPU a message, µs | Broker, MB | Load busy | Failed | Violations | Stolen, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| kafka | 60 | 44,942 | 68.8 | 219 | 362 | 221 | 0 | 341 | 1,365 | 0.84 | 0 | 0 | 4 |
| baseline 6c9468c | 60 | 45,003 | 7.3 | 47.6 | 117 | 47.3 | 0 | 193 | 87 | 0.87 | 0 | 0 | 21 |
| shoal c366795 | 60 | 45,030 | 10.3 | 15.4 | 45.1 | 19.9 | 0 | 88.8 | 117 | 0.79 | 0 | 0 | 1 |
| kafka | 60 | 44,962 | 44.9 | 186 | 312 | 187 | 0 | 343 | 1,369 | 0.84 | 0 | 0 | 1 |
| baseline 6c9468c | 60 | 44,930 | 7.1 | 50.6 | 120 | 45.7 | 0 | 194 | 88 | 0.85 | 0 | 0 | 1 |
| shoal c366795 | 60 | 45,054 | 10.3 | 15.3 | 47 | 19.7 | 0 | 87.1 | 121 | 0.77 | 0 | 0 | 1 |
| kafka | 60 | 44,960 | 67.6 | 232 | 377 | 232 | 0 | 342 | 1,377 | 0.85 | 0 | 0 | 4 |
| baseline 6c9468c | 60 | 44,997 | 7.7 | 36.3 | 106 | 36.9 | 0 | 190 | 85 | 0.9 | 0 | 0 | 38 |
| shoal c366795 | 60 | 45,009 | 10.3 | 15.5 | 44.6 | 19.9 | 0 | 87.8 | 121 | 0.78 | 0 | 0 | 1 |

### three-cores, final

| System | Warm-up, s | Writes a second | p50, ms | p99, ms | Longest, ms | Read p99, ms | Leader moves | CPU a message, µs | Broker, MB | Load busy | Failed | Violations | Stolen, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| kafka, not finished after 192 s | 60 |  |  |  |  |  |  |  |  |  |  |  | 44 |
| shoal c366795 | 40 | 45,001 | 40.4 | 193 | 421 | 200 | 0 | 63.1 | 136 | 0.47 | 0 | 0 | 169 |
| kafka | 60 | 51,214 | 5,886 | 40,665 | 51,446 | 40,665 | 0 | 58.4 | 1,213 | 0.98 | 0 | 0 | 1 |
| shoal c366795 | 40 | 45,000 | 30.7 | 81.7 | 191 | 95 | 0 | 65.3 | 125 | 0.43 | 0 | 0 | 1 |
| kafka | 60 | 54,950 | 11,158 | 48,202 | 60,359 | 48,202 | 0 | 54.2 | 1,212 | 0.98 | 0 | 0 | 9 |
| shoal c366795 | 40 | 45,053 | 28.6 | 70.6 | 154 | 86.5 | 0 | 65.2 | 129 | 0.44 | 0 | 0 | 1 |

### firehose, final

| System | Warm-up, s | Writes a second | p50, ms | p99, ms | Longest, ms | Read p99, ms | Leader moves | CPU a message, µs | Broker, MB | Load busy | Failed | Violations | Stolen, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| kafka | 30 | 1,496,347 | 139 | 339 | 528 | 342 | 0 | 5.3 | 1,288 | 0.63 | 0 | 0 | 355 |
| baseline 6c9468c | 20 | 1,382,278 | 12.2 | 4,280 | 6,525 | 4,106 | 0 | 2.17 | 221 | 0.72 | 0 | 0 | 54 |
| shoal c366795 | 20 | 1,499,886 | 12.8 | 31.2 | 212 | 68.2 | 0 | 1.6 | 144 | 0.66 | 0 | 0 | 98 |
| kafka | 30 | 1,500,371 | 12.4 | 279 | 563 | 283 | 0 | 5.5 | 1,274 | 0.7 | 0 | 0 | 78 |
| baseline 6c9468c | 20 | 1,408,408 | 10.3 | 2,175 | 3,676 | 1,950 | 0 | 2.14 | 229 | 0.68 | 0 | 0 | 1 |
| shoal c366795 | 20 | 1,499,807 | 12.1 | 20.3 | 48.4 | 21.2 | 0 | 1.55 | 117 | 0.66 | 0 | 0 | 1 |
| kafka | 30 | 1,499,303 | 11.4 | 127 | 275 | 128 | 0 | 5.81 | 1,262 | 0.71 | 0 | 0 | 1 |
| baseline 6c9468c | 20 | 1,273,413 | 334 | 8,929 | 12,403 | 8,733 | 1 | 1.64 | 252 | 0.81 | 0 | 0 | 0 |
| shoal c366795 | 20 | 1,500,752 | 12.2 | 28.2 | 210 | 58 | 0 | 1.55 | 132 | 0.65 | 0 | 0 | 1 |

### crowd, final

| System | Warm-up, s | Writes a second | p50, ms | p99, ms | Longest, ms | Read p99, ms | Forms, s | Topics made, s | New leaders after a kill, s | New leaders, s | Whole again, s | Leader moves | CPU a message, µs | Broker, MB | Load busy | Failed | Violations | Stolen, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| baseline 6c9468c | 10 | 1,990 | 10.4 | 272 | 2,722 | 487 | 1.3 | 1.3 | 0.1 | 0.47 | 2.22 | 13,467 | 2,766 | 10 | 0.95 | 0 | 0 | 3 |
| shoal c366795 | 10 | 1,994 | 10.9 | 297 | 3,766 | 567 | 1.3 | 1.4 | 0.12 | 0.47 | 2.22 | 13,467 | 2,833 | 14 | 0.97 | 0 | 0 | 4 |
| baseline 6c9468c | 10 | 2,007 | 10.9 | 353 | 4,796 | 621 | 1.3 | 1.3 | 0.09 | 0.49 | 2.45 | 13,467 | 2,895 | 11 | 0.96 | 0 | 0 | 4 |
| shoal c366795 | 10 | 2,006 | 13 | 327 | 2,628 | 945 | 1.2 | 1.9 | 0.1 | 0.48 | 2.41 | 13,467 | 3,071 | 13 | 0.97 | 0 | 0 | 11 |
| baseline 6c9468c | 10 | 1,997 | 11.5 | 315 | 3,387 | 617 | 1.3 | 1.7 | 0.08 | 0.68 | 2.63 | 13,467 | 3,006 | 10 | 0.97 | 0 | 0 | 5 |
| shoal c366795 | 10 | 2,001 | 12.7 | 294 | 3,609 | 879 | 1.3 | 1.7 | 0.08 | 0.43 | 1.95 | 13,467 | 2,944 | 14 | 0.97 | 0 | 0 | 5 |

### crowd-stalls, final

| System | Warm-up, s | Writes a second | p50, ms | p99, ms | Longest, ms | Read p99, ms | Forms, s | Topics made, s | Whole again, s | Leader moves | CPU a message, µs | Broker, MB | Load busy | Failed | Violations | Stolen, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| baseline 6c9468c | 10 | 1,998 | 13.1 | 1,562 | 2,245 | 1,663 | 1.3 | 1.8 | 3.51 | 0 | 4,182 | 7 | 0.97 | 0 | 0 | 6 |
| shoal c366795 | 10 | 1,998 | 9.3 | 1,554 | 2,234 | 1,586 | 1.3 | 1.6 | 1.16 | 0 | 3,582 | 9 | 0.89 | 0 | 0 | 6 |
| baseline 6c9468c | 10 | 2,002 | 9.9 | 1,635 | 2,335 | 1,667 | 1.3 | 1.3 | 2.12 | 0 | 3,747 | 6 | 0.92 | 0 | 0 | 5 |
| shoal c366795 | 10 | 2,024 | 11 | 1,604 | 2,214 | 1,692 | 1.3 | 1.6 | 1.97 | 0 | 3,838 | 9 | 0.95 | 0 | 0 | 11 |
| baseline 6c9468c | 10 | 2,007 | 10.2 | 1,584 | 2,247 | 1,616 | 1.3 | 1.4 | 2.06 | 0 | 3,843 | 6 | 0.93 | 0 | 0 | 5 |
| shoal c366795 | 10 | 1,999 | 11.1 | 1,587 | 2,222 | 1,667 | 1.3 | 1.4 | 1.14 | 0 | 3,989 | 9 | 0.95 | 0 | 0 | 7 |

<!-- end of report -->

## Losses of power, on a later build

Three runs of each, in turn, on quiet machines of 32 cores: one machine for the two rack workloads, and another for `machine-loss`. Shoal had a warm-up of 20 s and Kafka one of 60 s. No run had a
violation. In `rack-loss-stock` the rack stays away for 45 s, and only the later build has floating addresses. [power-loss.csv](first-series/power-loss.csv) has every figure.

```text
cargo xtask yardstick run rack-loss-stock target/release/shoal --warmup 20 --repeat 3
```

| Workload | System | p99, ms | Longest, ms | Read p99, ms | New leaders, s | Leaders moved | Short of a copy, % | CPU a message, µs | Failed |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `rack-loss-stock` | 419010f | 29 / 46 / 31 | 547 / 634 / 1,026 | 36 / 59 / 46 | 0.23 / 0.24 / 0.25 | 400 / 400 / 400 | 80 / 80 / 80 | 84 / 77 / 79 | 0 / 0 / 0 |
| `rack-loss-stock` | 02ccf13 | 28,361 / 28,328 / 28,459 | 30,507 / 30,474 / 30,442 | 28,524 / 28,738 / 28,688 | 0.26 / 0.24 / 0.25 | 400 / 400 / 400 | 82 / 80 / 80 | 75 / 77 / 71 | 0 / 0 / 0 |
| `rack-loss-stock` | kafka-quick | 28,492 / 28,213 / 28,049 | 31,130 / failed / failed | 28,754 / 29,114 / 29,049 | 5.53 / 7.11 / 5.38 | 398 / 529 / 539 | 75 / 72 / 75 | 299 / 225 / 212 | 0 / 6 / 9 |
| `rack-loss` | 419010f | 59 / 65 / 64 | 1,290 / 1,311 / 1,253 | 88 / 72 / 81 | 0.27 / 0.24 / 0.25 | 400 / 400 / 400 | 45 / 46 / 45 | 92 / 88 / 86 | 0 / 0 / 0 |
| `rack-loss` | 02ccf13 | 51 / 69 / 67 | 1,235 / 1,425 / 1,401 | 140 / 140 / 158 | 0.25 / 0.26 / 0.25 | 400 / 400 / 400 | 45 / 45 / 45 | 88 / 86 / 81 | 0 / 0 / 0 |
| `rack-loss` | kafka-quick | 5,784 / 7,229 / 6,009 | 8,303 / 9,011 / 8,528 | 5,546 / 6,996 / 5,689 | 5.44 / 6.96 / 5.29 | 401 / 402 / 401 | 56 / 54 / 53 | 310 / 307 / 313 | 0 / 0 / 0 |
| `machine-loss` | 06c5daa | 46 / 65 / 52 | 1,172 / 1,324 / 1,297 | 67 / 90 / 75 | 0.43 / 0.47 / 0.46 | 133 / 133 / 133 | 15 / 15 / 15 | 99 / 100 / 101 | 0 / 0 / 0 |
| `machine-loss` | 02ccf13 | 142 / 68 / 83 | 3,793 / 3,662 / 4,387 | 160 / 98 / 93 | 3.08 / 3.01 / 3.06 | 133 / 133 / 133 | 14 / 14 / 14 | 92 / 93 / 94 | 0 / 0 / 0 |
| `machine-loss` | kafka-quick | 3,367 / 2,992 / 3,056 | 7,217 / 5,661 / 6,214 | 3,025 / 2,687 / 2,781 | 3.18 / 2.94 / 3.11 | 155 / 126 / 136 | 19 / 19 / 18 | 342 / 342 / 341 | 0 / 0 / 0 |

The goals for `rack-loss-stock` were a p99 of 100 ms, a longest wait of 1.5 s and a read p99 of 200 ms, and that for `machine-loss` a longest wait of 1.6 s. All are met. `rack-loss` is no worse than
at `02ccf13`, and no better. The later builds take 2 to 8% more CPU a message, in the median. Earlier series were worse, on hosts that were at times short of CPU: `machine-loss` had a longest wait of 1.63 s at
`60c482f`, and `rack-loss` had p99s of 37, 91 and 116 ms at `cca8683`.

## TLS

`lab/yardstick/tls-cost target/release/shoal` puts the steady load's rate and shape on nine brokers with `shoal bench`, without TLS and
with it (for clients and between brokers) in turn. Its cost in CPU is smaller than the difference between runs:

| | CPU a message, µs | p99, ms |
|---|---|---|
| Without | 173, 162, 146 | 27.7, 26.2, 23.8 |
| With | 159, 176, 159 | 28.3, 38.9, 26.5 |

That was at commit f5f77bc. The load is not the yardstick's, so compare these rows only with each other.

## Earlier runs

[earlier-runs.csv](first-series/earlier-runs.csv) has a first series, of several commits, in which Kafka was often cold. Shoal's
rack-loss p99 was then 72 to 114 ms, and its steady p99 23 to 49 ms at 128 to 140 µs a message.

On an overloaded machine the baseline once **failed nine writes** in a rack loss. We put that down to a bug that is
[since fixed](telling-clients.md): a retry that came after more than five later batches was not recognised. The firehose needs
half of what the disk can do, and fell behind in four runs while builds shared it.

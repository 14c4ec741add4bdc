# Capacity

*This page stood in the manual until 0.5.0, and its "now" is an older build. [The manual](../../docs/performance/benchmarks.md) has the present figures.*

The highest rate that three brokers hold, and what happens to other writers beside a bad neighbour or past that rate.

```text
cargo xtask capacity
cargo xtask capacity --rows one-record:1 crowd:2@100000 lone:1 --seconds 5 --repeat 1
cargo xtask capacity kafka target/release/shoal
cargo xtask neighbours
cargo xtask neighbours --cores 1 --overload one-record 200000
cargo xtask neighbours --cores 2 --overload full 900000
cargo xtask neighbours kafka --cores 1 --overload one-record 12000 --producers 2000
```

The first builds the last release and the working tree, lets them take turns at every load below, and fails if a figure is a fifth worse. That takes about three hours, and 32 cores.
A row such as `one-record:2` searches for the highest rate at a write p99 of 50 ms, with two cores a broker. With `@RATE` it is one trial.

## The highest rate

Every trial of 5d26927e and of release 0.1 (cfeff3c): a rate in records a second, and its p99 in ms. Those in bold held 50 ms. **Each rate ran once.**

| Load | Cores a broker | Seconds | 0.1 | Now | Kafka 4.4.0, which syncs nothing |
|---|--:|--:|---|---|---|
| `one-record` | 1 | 6 | **45,000: 39**; 50,400: 66 | **85,000: 49.7**; 95,200: 55 | **8,540: 42**; 12,000: 169 |
| | | 30 | **40,200: 48**; 45,000: 58 | 75,900: 51; 85,000: 59 | |
| | 2 | 6 | **50,200: 23**; 56,200: 71; 63,000: 65 | **143,000: 44**; 160,000: 61 | **17,100: 28**; 24,000: 51 |
| | | 30 | **44,800: 50**; 50,200: 70 | **128,000: 49**; 143,000: 59 | |
| | 8 | 6 | | **280,000: 26**; 314,000: 60 | **64,100: 21**; 90,000: 201 |
| | | 30 | | 280,000: 89 | |
| `crowd` | 1 | 6 | **30,000: 29**; 33,600: 77 | **38,300: 33**; 42,900: 570; 48,000: 355 | |
| | | 30 | 26,800: 166; 30,000: 115 | **38,300: 45**; 42,900: 142 | |
| `full` | 1 | 6 | **900,000: 29**; 1,120,000: 1,070 | **900,000: 28**; 1,120,000: 601 | |

- **Plan on less than the trials of 30 s held.** The host kept the cores waiting for 27 s in all during those, and for under 3 s during each other group.
- **One-record batches do not grow in proportion to the cores.** One thread admits and answers every request. At 280,000 a broker uses 3.5 cores.
- **The shared disk is the next limit.** At 280,000 it takes 830 MB a second, and 780 with a million records in full batches. The most that we have seen it take is 1,186.
- **Past the limit, the rate held in one short trial.** Brokers of one core carried 200,000 one-record writes a second for 4 s, with a median of 151 ms and a p99 of 363.
- Kafka warmed up for only 15 s, and its rates lie 40% apart. Both understate it.

## Other loads

Each cell has 0.1 first. A broker has one core, and each row is one trial of 5 s, or of 2,000 records for `lone`.

| Load | Records a second | Median, ms | p99, ms | CPU a record, µs | Memory, MB |
|---|--:|--:|--:|--:|--:|
| `light` | 15,000 | 21.5, 17.0 | 50, 51 | 91, 84 | 57, 53 |
| `tls` | 20,000 | 17.3, 9.5 | 74, 50 | 65, 61 | 72, 60 |
| `compressed` | 300,000 | 18.1, 15.9 | 30, **58** | 5.0, 4.6 | 122, 113 |
| `large` | 60 | 10.8, 11.4 | 23, **57** | 8,040, 8,200 | 113, 112 |
| `lone` | | 1.04, **1.29** | 2.2, 2.9 | 1,210, 1,200 | 3, 4 |
| | | 1.11, **1.33** | 2.1, 2.7 | 1,270, 1,210 | 3, 4 |
| | | 1.14, **1.36** | 2.2, 2.7 | 1,280, 1,230 | 3, 4 |

With zones 2 ms apart, a lone Java producer's median was 7.2 ms and is 7.5 (`cargo xtask backlog`, with `--rows lone`).

## Against the goals

All are ratios to 0.1's best trial above, but for Kafka's row. The goals ask for three runs of 30 s, which no row has had.

| | Goal | For 6 s | For 30 s |
|---|--:|---|---|
| `one-record` on one core | 4 | 1.9 | Just under 1.7 |
| `crowd` on one core | 3 | 1.3 | 1.3 |
| `one-record` on two cores | 6 | 2.8 | 2.5 |
| On eight, against 0.1 on two | 15 | 5.6 | Under 5.6 |
| Against Kafka, on one, two and eight cores | 5 | 7 to 10; 6 to 8; 3.1 to 4.4 | Not run |
| `full` | 1.4 | No gain shown | Not run |
| A lone producer's wait, on loopback and between zones | 0.55 | **1.2**; 1.03 | |
| `tls`, `compressed` and `large` are no slower | | In the median, within 6%. The last two had a higher p99. | Not run |

[The journal](../cost-of-a-calm-broker.md#the-distance-from-the-ideal) has the profile, and the distance from the ideal.

## How it was measured

One virtual machine with 32 AMD EPYC cores ran nothing else. Three brokers, each pinned to its own cores, talk over loopback and share one disk, and `shoal bench` has the other cores.
**Clusters with one or two cores a broker ran two or four at once,** on cores of their own but on that same disk, so each felt the others' syncs. Only `full`, `lone`, the overload and those of eight cores had the machine alone.
Topics have three copies, and producers are idempotent and use `acks=all`. Values have 120 to 360 bytes, and keys follow Zipf's law with an exponent of 0.9. A reader tails each topic, and every
record is checked afterwards: no trial broke a promise. Rates and CPU are those of the three brokers together.

| Load | Producers | Partitions | Linger | Batches |
|---|--:|--:|--:|---|
| `one-record` | 1,000 | 96 | none | One record |
| `crowd` | 3,000 | 288 | none | One record |
| `tls` | 240 | 96 | none | One record |
| `full` | 24 | 72 | 10 ms | Up to 16 KB |
| `compressed` | 24 | 72 | 10 ms | The same, in LZ4 |
| `light` | 120 | 400 | 5 ms | Mostly one record |
| `large` | 8 | 24 | none | One record of 1 MB |
| `lone` | 1 | 1 | none | One record, and no reader |

[benchmarks/capacity.csv](benchmarks/capacity.csv) has the trials. To plot them:

```text
lab/yardstick/plot-capacity shoal kafka < journal/figures-before-0.5.0/benchmarks/capacity.csv > capacity.svg
```

## Neighbours

200 producers write 20,000 records a second, with a linger of 5 ms, to brokers of two cores each. No neighbour may double
their p99. The figures are of one run of 8 s for each row, and have not been repeated on this release.

| Neighbour | p99 | Times | Largest broker |
|---|--:|--:|--:|
| None | 13.1 ms | | 89 MB |
| Replays 800 MB again and again, with the page cache dropped each time | 15.9 ms | 1.21 | 110 MB |
| Asks each broker for 50 MB a hundred times, and reads nothing | 13.2 ms | 1.00 | 89 MB |
| Writes 200,000 records a second to one partition | 16.3 ms | 1.24 | 131 MB |
| Writes 50 records of 1 MB a second | 15.6 ms | 1.19 | 118 MB |
| Holds 5,000 idle connections to each broker, straight after the row above | 23.3 ms | 1.77 | 99 MB |
| None, again | 13.1 ms | 0.99 | 103 MB |

## Overload

A broker that is short of CPU serves light connections first, which are those that send under half the mean. The rest share what is left,
evenly among users and then among connections. Writes whose clients have gone are dropped. That needs no setting, login or client id.

It does not help when the disk or a follower is the limit. For that there is `load.shedding.enable`, which is off by default. When light
producers have waited far longer than usual for a second, the broker then limits what is unanswered, and heavy producers wait in their own
sockets. [operations.md](../../docs/guides/operations.md#overload-and-quotas) has the metrics, and the quotas for those who want fixed limits.

- **Shedding does not protect light producers at once.** For the first two seconds or so of a flood they wait as long as everybody.
- **It costs throughput.** A shedding broker aims to carry 90% of what it did with a long queue. A load that starts all at once and needs
  more than that is held back for as long as it lasts, unless that fails to halve the wait. Size a cluster so that it does not shed.
- **It does not help when the capacity falls.** A broker always lets through 115% of what it carried before the waits grew.
- **Twice the usual p99 is not kept.** Light producers waited 4 to 8 times as long beside a heavy load that the broker could carry. It has not been
  measured beside a real flood. [The journal](../scheduler.md#numbers) has every trial.

`lab/yardstick/fairness` compares builds and settings near the capacity and beside a flood.
`--overload` offers twice the given rate for a minute, with time-outs of 1 s, and prints the light producers' p99 alone, beside the flood, and
beside it after its first 4 s. It also prints how soon their waits were normal again.

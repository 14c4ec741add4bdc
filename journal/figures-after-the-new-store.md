# The figures after bundles, early commits and sessions on I/O threads

Whole commits took three turns each on a quiet machine of 32 cores, in release builds. The sitting ran neither Kafka nor `fio`, so it shows no hardware limit and no change by itself.
Only these ranges were kept of it.

| | 0.4.0 | 4bc2a0b6's broker | Goal |
|---|--:|--:|--:|
| One broker, 12,000 logs, runs of 12 s: MB/s | 37 to 42 | 144 to 161, with the deciding thread full | 300 |
| Its bytes written for each stored | 3.5 | 1.1 | 1.3 |
| `many-logs`: p99, ms; bytes written for each stored | | 51 to 93; 2.0 to 2.5 | 40; 1.3 |
| `rack-loss-stock`: median, ms | 13.5 to 16.2 | 10.4 to 12.5, for 1.14 times the CPU | 8.5 |
| Its p99 | 37 to 52 | **50 to 61** | 25 |
| Its longest wait | | 619 to 670 | 500 |
| Its readers' p99 | 42 to 58 | **67 to 84** | |
| `keyed`: p99, one run on a busy host | | **9.1 s** | 30 ms |

We had expected the shorter write to lower the whole curve. It lowered the median, and the tail rose.

# A fetch loads only what it will serve

## The problem

Two faults of `cfeff3c` needed no failure. We repeated both on a busy machine.

- **Starvation.** Of 16 consumers of one partition on a disk of 200 MB a second, eleven went 2 to 90 s without a record. A log admitted four cold reads and dropped the rest, and the oldest connections always asked first.
- **Waste.** For 100 partitions with batches of 900 KB, the broker read 37 bytes for each that it gave Java, and 20 for librdkafka. A fetch began a load for every partition, a response took 2 MiB, and the buffer held 16.

## The roofline

A byte that comes from the page cache is copied twice and checksummed once. We estimate 0.5 CPU seconds a GB for that. Kafka's `sendfile` saves a copy and verifies nothing. We keep the check, since no damage may be served.
From the device the kernel adds about as much again, which both systems pay.

## What was built

| Change | Its own gain |
|---|---|
| A load is as large as the fetch asks, and begins only if it is likely to fit. Cursors take their records in order, while the disk works for the next four. | From 37 and 20 bytes read for each served to 1.0. From 7.6 and 4.5 s of CPU to 0.7 and 0.6, for 720 MB. This run included the next three rows. |
| A load begins where the last ended, and reads ahead by what is still wanted. | From 1.09 to 1.01 for one partition, where the first row changes nothing. |
| Small batches are packed on the disk's thread, so the deciding thread handles 64 KiB at a time. | Not timed alone. |
| Neighbours in a shared file are read together, the device is told of the rest, and the kernel reads nothing ahead there. | Not timed alone. |
| Connections take turns at the disk, and the broker's own readers get every second turn. | The longest wait fell from 90 s to 0.1 s, for all 16. |
| Responses follow the client's limits, and share 128 MiB. One of 2 MiB or more is written by a socket thread. | With zones 2 ms apart, 20 partitions are now read two to four times as fast as one. Under the cap of 2 MiB, two times was the most. |

[The table of old data](backlog-table.md#reading) has the figures beside Kafka. They are of `08f3fe52`, which acknowledged in two rounds. The systems took turns, with one cluster each for a row, at one size.

| Also measured there | Java | librdkafka |
|---|--:|--:|
| The worst of three reads in MB a second, Shoal's and then Kafka's: `replay-100` | 488; 517 | 286; 149 |
| `behind` | 196; 313 | 270; 614 |
| `behind-20` | 392; 194 | 906; 643 |
| `replay-1000`, 2 GB: MB a second; CPU seconds a GB; bytes read for each served. Kafka's run was cut short. | 531; 2.03; 1.01 | 464; 2.11; 1.01 |
| `behind-far`, 200 MB, in two clusters | 128, 145 | 217, 249 |
| Live writers' p99, in times its usual value: `behind`, `behind-20` | 0.9, 1.0 | 0.9, 1.3 |
| The same for `crowd`, `replay-100`, `replay-1000` | **3.1, 4.6, 4.2** | **3.1, 4.5, 6.2** |
| `crowd`: the longest wait in seconds | 0.55 | 0.77 |

On a busy machine `crowd` gave 0.57 and 0.55 s, and Kafka 0.55 and 0.57. Its last consumer reaches the end of the log, so that may be its long poll of 500 ms.

`Replicas::read` is the only way in. It gives batches or `Pending`, and `Offsets` has the start, the local start, the last stable offset and the high watermark. Today the middle two equal their neighbours.

## Two changes that were built and taken out

Both ran twice in turn with the build before them, on a busy machine, with Java, 100 partitions and 900 MB.

| Commit | Gain | Why it is out |
|---|---|---|
| `92156dea`: while the journal is in use, a load joins another only after 8 ms | Live writers' p99 was 1.8 and 1.6 times its usual value, and not 2.2 and 2.3. The replay lost 11 and 16%. | It still misses 1.5, and 16 consumers of a disk with slow reads got 110 MB a second in place of 305. The next thing to try is to narrow the loads only while writers suffer, as catching up does. |
| `73a82e3a`: read into memory that is not zeroed first | Zeroing was 11% of a profile. CPU seconds a GB went from 1.30 to 1.27, and from 1.46 to 1.08. | It needs `unsafe`, and was not timed on a quiet machine. [It has since come back](replay-copies.md). |

## Options that lost, on reasoning

| Option | Why |
|---|---|
| A higher limit for each log, or a limit of six loads for each fetch | An independent check tried both. The first only moves the starvation to more consumers, and the second still read four times over. |
| Reserve room in the response for each load, and take them as they come | A batch may be larger than what was reserved, so the first partition is no longer sure of room, and [a slow consumer](bugs/slow-consumer-starves.md) could starve. |
| Load the next fetch's records after each response | Wasted on every consumer that pauses for over 2 s. Between zones the barrier's round trip hides the load anyway. |

## Wrong guesses

- The first build took a batch for found before it was verified. A damaged header that claimed a later offset then ended every load empty. `any_flipped_byte_costs_only_its_own_batch` caught it.
- We took four loads in flight for little. Where three brokers share one device, that is 12 MB ahead of a sync, or 17 ms at 700 MB a second. That fits what live writers saw.
- A look-up by time over 1,000 partitions had been reported as three times slower than Kafka's. We found 13 ms against 11 before any change. It now loads for eight partitions at once.

# A replay pays for two copies, and groups that replay together share the first

## The problem

Eight groups of Kafka's `ConsumerPerformance` each read 12 GB from three brokers, with the data in memory. An independent check of 0.4.0 found
4,747 to 5,105 MB a second at 1.30 to 1.37 CPU seconds a GB. Kafka had 6,242 to 6,811 at 0.67 to 0.69.

A profile of one broker, with four groups and batches of 1 MB, gave 0.73 seconds a GB on a busy Xeon:

| Share | |
|--:|---|
| 27% | `pread`: the copy, and finding the pages |
| 13% | Zeroing the memory before that |
| 4% | Taking out the header that each block of a shared file has |
| 2% | The checksum |
| 34% | The socket: 12 for the copy, and 11 because the kernel zeroes the pages that it copies into |
| 10% | The data thread, at about one turn for each load |

In that run every response of 2 MiB or more went through the same socket thread.

## The roofline

`lab/yardstick/backlogs/ways_to_a_socket.c` sends 2 GB of a tmpfs over loopback, a megabyte at a time. These are the sender's CPU seconds a GB, in two rounds on the busy machine.

| Way | | Are the bytes that leave the ones that were checked? |
|---|--:|---|
| Zero, read, take headers out, check, write: 0.4.0 | 0.34, 0.36 | Yes |
| Without zeroing | 0.34, 0.32 | Yes |
| A scattered read leaves the headers out | 0.31, 0.33 | Yes |
| Read, check, `vmsplice` | 0.29, 0.31 | Only if the buffer is never used again, since nothing tells when the pages are free |
| Read, check, `sendfile` | 0.32, 0.35 | No |
| Map, check, write | 0.19, 0.19 | No |
| `sendfile`: Kafka | 0.11, 0.12 | Nothing is checked |
| The read alone | 0.25, 0.25 | |

So the read alone costs twice Kafka's whole path, and **a lone reader's bytes cannot be as cheap as Kafka's while Shoal serves only what it has verified.**
A page of the cache can be evicted and read again between the check and the send, and erasure punches holes in files that are being read. librdkafka checks no CRC by default, so it would deliver those bytes.
A mapping also turns a bad block into SIGBUS, and `sendfile` would make a socket thread wait for the disk. Neither can skip the blocks' headers.

What is left is to read less often. Kafka's readers share the page cache. Ours shared 16 MB of verified batches, which is 10 ms at these rates.

## What was built

- **The buffer of loads grows while loads repeat** (`storage/src/reads/growth.rs`). It remembers what it has evicted early, as ARC's ghost lists do. A load that repeats such a chunk adds its size, up to 256 MB in all, and
  any other takes away an eighth of its size. Chunks still expire after 2 s. So a lone replay, or two that are far apart, take 16 MB as before.
- **Loads go into memory that is not zeroed.** This is `73a82e3a`, which [had been taken out](read-path.md) for want of a measurement.
- **Long responses take turns at four socket threads.**

## Results: both goals are missed

On a quiet AMD EPYC of 32 cores, with release builds. `22d7be6e` switches each change while its brokers run, so the variants took turns on the same data, in three clusters and three orders.
With every switch off it does what 0.4.0 does. Eight groups each read 5 GB, and check the CRCs.

| Each row adds to the one above | MB a second | CPU seconds a GB | Of them in the readers' threads |
|---|--:|--:|--:|
| As 0.4.0 | 4,008, 4,130, 4,402 | 1.24, 1.28, 1.23 | 0.52 to 0.55 |
| Not zeroed | 4,155, 4,289, 4,432 | 1.21, 1.25, 1.22 | 0.49 to 0.53 |
| Four socket threads | 4,308, 4,391, 4,394 | 1.19, 1.24, 1.20 | 0.49 to 0.53 |
| The buffer grows | 4,757, 4,793, 4,973 | 0.76, 0.75, 0.75 | 0.10 to 0.12 |
| One group alone, once: before; after | 1,150; 1,129 | 0.98; 0.93 | 0.43; 0.39 |

Only the buffer is a clear gain. Each of the others saves 1 to 2% of the CPU in every cluster, which is less than the clusters differ by. The largest broker had 323 to 435 MB with the buffer, and mostly 125 to 270 without.

| The duel's `flood-memory`, 12 GB, in the same sitting | Read, MB a second | CPU seconds a GB |
|---|--:|--:|
| `ce79e46f`, which has other changes too | 5,586, 4,784, 5,092 | 0.86, 0.90, 0.98 |
| Kafka 4.4, tuned, once | 6,637 | 0.65 |

So we have 0.72 to 0.84 of Kafka's rate, which is about what 0.4.0 had, for 1.3 to 1.5 times its CPU in place of 2. The longer run gains less, probably because the groups drift apart.

**What limits the rate was not found.** It is not the wait for loads, since loading ahead changes nothing, and not one socket thread. The socket threads take 0.5 seconds a GB with eight groups and 0.24 with one, which points to memory.
Our guess is that a consumer on loopback pays more to copy pages that another core has just written than pages of the cache. A profile of the consumers, or a run between machines, would tell.

## What still stands in the way

We profiled three brokers again just before 0.5.0, on six cores of the busy Xeon, while eight groups each read 2 GB from memory. Three reads took 0.53 to 0.56 CPU seconds a GB. The last gave these shares:

| Share | |
|--:|---|
| 54% | The socket threads. The kernel's copy is 21, and its zeroing of the pages that it copies into is 16, since this kernel has `init_on_alloc`. |
| 18% | The readers' threads. The copy from the file is 8, and the checksum under 1. |
| 20% | The data thread. No function of ours has over 0.4. |
| 7% | All other threads |

**We found no small fix, and changed nothing.** Kafka's `sendfile` lends the page cache's pages to the socket, and so pays for neither copy nor the zeroing, which are 45% here. Only `MSG_ZEROCOPY` would spare the socket's part and
keep the promise, and on loopback it copies all the same. The data thread's fifth could go only with fewer turns for each load, which is a change to how fetches wait. What limits the rate is still not known, and a busy machine cannot show it.

## Options that lost

The busy machine's builds had no link-time optimization, which raises the data thread's share.

| Option | Why |
|---|---|
| A scattered read (`preadv`) that leaves the headers out | The readers' threads took 0.32 to 0.35 seconds a GB with it, and 0.28 to 0.30 without, on the busy machine. On the quiet one it made no difference, in one run. The kernel's 512 small copies cost what the move does. |
| Loading a consumer's next fetch while it is busy with the last | One consumer of one partition got 529 to 578 MB a second in place of 428 to 494, on loopback and the busy machine. With 24 partitions it gained nothing, and eight groups on the quiet machine got 4,522 and 4,835 in place of 4,757 and 4,973. Between zones the barrier's round trip hides the load anyway, and it needs memory of its own. |
| `TCP_NOTSENT_LOWAT` of 256 KB, to keep the socket's pages in the cache | The socket threads went from 0.26 to 0.31 seconds a GB, and the data thread from 0.16 to 0.21, in one run on the busy machine. |
| Twice the room for large responses | No gain in one run on the busy machine. |
| Teaching `Demand` to count the long writes' thread | Two threads at 0.35 each fall under its rule for giving all up, so it would flap. Changing that rule keeps threads on ordinary brokers. Turns need no rule. |
| A fixed buffer of 256 MB | Every replay would fill it, for nothing. Reasoned. |
| Keeping a chunk only while another reader of its log is behind it (interval caching) | A reader that is hours behind would keep the buffer full. A repeated load proves that room would have helped. Reasoned. |
| `MSG_ZEROCOPY` | It would save the second copy on a real network card, without TLS, and keep the promise. Loopback and veth copy anyway, so we could not measure it. It is the next thing to try. |

All but the last three are in `22d7be6e`, behind switches that a file sets while the brokers run.

## Wrong guesses

- We took the one socket thread for the limit of the rate. With eight groups the rule for crowds had already brought three.
- We expected the headers in each block to be the cost of shared files. Moving a megabyte that has just been written is nearly free.
- Zeroing is 13% of the profile, but leaving it out gains far less. It had paid the cache misses, which the copy now pays.
- We looked for a spinning data thread, since it takes 0.15 seconds a GB. It makes one turn for each load, and each runs on cold caches.

# Less work for each message

## The problem

An independent check set Shoal beside a throwaway broker that does only what no broker can avoid. At 60,000 one-record writes a second, the data threads' own code took 18.9 µs a
message, against 2.7. No function had over 3% of the profile.

Why that matters more than its share suggests: a broker at its limit spends on its sockets whatever its messages leave. With N connections that cost k for a read and a reply, a round of the queue takes
N·k divided by that rest, and a write waits for about one round. So a tenth less for each message shortens the wait by far more than a tenth, and the total CPU a message hardly moves.

## Each step

Three brokers on one core each took 130,000 one-record writes a second, on disk, under a profiler. The figure is the data threads' own code and the journal's thread together, in µs a message. The machine
was busy, and its speed changed by a fifth between trials. So the second column divides by the background thread's time, whose work is the same throughout.

| Step, each on top of the last | Commit | µs | Against the background | |
|---|---|--:|--:|---|
| [Short turns](short-turns.md) alone | 6e27fda4 | 14.3, 15.6 | 14.7, 14.3 | |
| The journal encodes each change at once, and a follower's batch is a slice of its frame | 1a3207f2 | 13.3, 14.8 | 14.5, 14.1 | The journal's thread fell by a quarter. |
| Producers in a hash table with a secret key | cd426870 | 13.7, 15.5 | 14.9, 14.1 | **Taken out.** |
| A connection is one block, which is fetched ahead. Requests are parsed in place, and replies in order pass no queue. | 6e1e60d8 | 13.2, 14.8 | 13.6, 14.2 | The scheduler fell from 1.0 µs to 0.8. |

Then, in builds that were not incremental, one trial each:

| | µs | Median, p99, ms | |
|---|--:|--:|---|
| 6e1e60d8 | 12.4 | 32, 76 | |
| Encoding in place, tails as positions in packs, and recycled blocks | 11.2 | 23, 52 | The allocator and `Bytes` were 2.9% of the profile, and 5.2% without the recycling. At first they were 7.5%. |

A small batch is now copied once into its tail and once into the journal's frame, with no allocation on a follower. The tail has a count of references for each pack of 8 KB, where it had
one for each batch. A large batch is copied into the journal once, where it was twice. Nothing that is stored has changed.

Two more steps were not measured alone. A journal file of over 4 MB grows by a thirty-second, up to 1 MB, where a busy broker paid for a growth in every other frame of its first ten seconds. And the data
thread prefetches the requests that a socket thread has parsed, with their producers.

## What lost

**A hash table for producers.** A look-up misses the cache at its entry and at its batches, in a B-tree and in a table alike: they took 5.4% and 5.1% of the profile. That does not pay for a secret
that no seed decides. Keeping six batches inside the entry would save one miss. It was not built, since a producer that writes once would take 430 bytes of [the budget](producer-budget.md) in place of 112.

**Submitting the journal's writes from the data thread.** A stand-in that simply blocked had promised a lone write 0.78 of its wait. Commit 8c005b05 has a program that compares a thread with io_uring, for synced direct
writes of 4 KB, in three rounds of 1,500:

| | Thread | io_uring |
|---|--:|--:|
| One core: median, µs | 62, 80, 63 | 67, 309, 59 |
| One core: CPU, µs | 19, 41, 19 | 22, 38, 17 |
| 16 KB, with a sleep of 1 ms between looks: CPU, µs | 64, 68, 84 | 54, 72, 75 |
| Two cores: CPU, µs | 53, 53, 72 | 34, 40, 35 |

The ring's figures leave out the kernel's own worker, which finishes a synced write, so the hand-over only moves. And **the submitting thread slept** twice in 13,500 calls, once for 3.5 ms. We take that to be
ext4 waiting for its own journal, to note the file's time. A data thread that can wait for a hung disk cannot refuse writes, so this was not built.

**One buffer for link, journal and tail.** Each follower gets other batches, the journal's blocks have headers in between, and a quiet log would pin a whole buffer. The copies that remain are 2.6% of the profile.

**Encoding onto a vector that is passed by value** was slower than postcard's writer, since each move read back a length that had just been stored. Huge pages, and never returning memory, changed nothing that we could see.

**Optimising the whole program as one unit** (`lto = "fat"`, `codegen-units = 1`) took the own code from 11.9 and 12.5 µs to 10.5 and 10.3. It is the largest single gain here, but the build then runs for minutes on one core, and
every test of a release build would wait for it.

## The distance from the ideal

The profile at 140,000 writes a second on one core, with [one round](one-round.md), on the busy machine. The ideal broker's is the independent check's, at 60,000 and in memory, so its sockets are left out.

| µs a message | Before, at 130,000 | Now | Ideal |
|---|--:|--:|--:|
| Kernel: sockets, which take what is left | 6.3 | 6.7 | |
| The journal's and the background's threads | 2.5 | 2.0 | 0.5 |
| **The data thread's own code** | **13.9** | **10.6** | **2.7** |
| Replication, with all encoding | 2.6 | 2.1 | |
| Produce and connections | 1.7 | 1.3 | |
| Storage | 1.7 | 1.3 | |
| Producer state | 1.4 | 1.0 | |
| Scheduler | 1.0 | 0.9 | |
| Allocator and `Bytes` | 1.7 | 0.7 | |
| Copies | 1.0 | 0.6 | |
| MAC and CRC | 0.9 | 0.8 | |
| Collections, the loop and fetches | 1.9 | 2.0 | |

The first column was built without link-time optimisation, which flatters the gain by about 1 µs. **We had reckoned on saving two fifths, and saved a fifth.** Nearly half of the own code's samples lie at a few hundred single
instructions that wait for memory, and taking one wait away often only showed the next. [The rates](figures-before-0.5.0/capacity.md) miss their goals, which were 4, 6 and 15 times cfeff3c's on one, two and eight cores.

What is left to try, largest first: the build as one unit; several deciding threads, since one tops out near 130,000 writes a second as leader; socket threads that own their connections, which would take two visits
and four moves of each connection off that thread; and for full batches AES-GCM in place of BLAKE3, which is 14% of their profile, and reading a link straight into its frame.

## Since then

[I/O threads](io-threads.md#each-steps-gain) has the later steps, with a table for producers that needs no secret. The build as one unit was tried again. In three pairs of trials it took 3, 13 and 3% off the data thread's
own code, and the build took 439 s on a quiet machine of 32 cores. It stays off.

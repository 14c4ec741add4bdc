# One data plane with a crew, not partitions sharded over cores

**Problem.** One thread does all of a broker's data work, so a busy broker could use little more than one core. In a
profile at a light load, socket calls were the largest part of that work.

**Options.**

- **One loop**, as it was.
- **One loop and a crew** (last in commit 1d5909d). When a turn has 128 sockets to serve, or the like in bytes, a pool of
  threads reads, parses and checks them, and later signs and writes them, while the loop waits. The deciding code and
  the simulator do not change, and a broker that never has such a turn never starts the pool.
- **Partitions sharded over cores**, each shard with its own loop, journal and links. We measured it as one broker on
  each core. That pays for the extra connections and syncs, but not for passing requests between cores, which shards
  behind one port would have to do.

**Measured** with `yardstick/capacity`: three machines, 1,000 producers of one-record batches. The rate is the highest
held at a p99 of 50 ms, to within 19%. Each figure is one short trial; [docs/performance/capacity.md](figures-before-0.5.0/capacity.md) has all.

| | Cores a machine | Rate | p99 at 100,000 | Cores used at 50,000 |
|---|---|---|---|---|
| One loop | 4 | 70,700 | 128 ms | 0.76 |
| Crew, in the same sitting | 4 | 70,700 | 58 ms | 0.83 |
| Crew | 4 | 84,100 | 57 ms | 0.79 |
| Crew | 2 | 84,100 | 127 ms | 0.83 |
| Shards | 2 | 141,400 | 21 ms | 1.13 |
| Crew, with mimalloc | 4 | 168,200 | 11 ms | not run |

Four shards a machine could not be measured: the load needed 24,000 sockets, and a process there may have 20,000.

**The wrong guess.** We expected the crew to double the rate or better. It halves the wait past the limit, and moves the
limit by less than the search can tell. The profile that we went by was of a light load. At saturation several requests
share each socket call, and the work for each batch is what remains. In a profile of an overloaded broker on a shared
machine, the loop's own thread had 57% of the samples and the crew 21%, and glibc (mostly `malloc` and `free`) was 38% of
the loop's. A batch is allocated on one thread, kept for long, and freed on another, which we take to be the cause.

**The allocator.** With mimalloc the same code holds twice the rate, on 1.8 cores. It costs memory: 117 MB against 96 on
the yardstick's steady load, whose limit is 128, and [10.7 MB against 0.5](event-loops.md) when idle. Without its huge
pages an idle broker took 1.7 MB, but that form's rate has not been measured on a quiet machine. So it was at first a build
option. It was not run without the crew, so how the gain divides between them is unknown.

**Choice.** Shards win on the highest rate, by 1.7 times on two cores, and take 36% more CPU at a rate that both hold.
We keep one data plane, since CPU a message matters more to us than the highest rate of one process, and since one
state machine is what the simulator checks. Whoever needs that rate can have it today, by running several brokers on a
machine under one `--rack`.

**Since then** [mimalloc is the default](allocator.md), and the rate grows with the cores: 56,600, 95,100 and 134,500 on one, two and
four, in trials of 5 s. (The 168,200 above was one of 3 s, and did not come again.) On four, the crew has 60% of a profile and the loop
27%, but they take turns, so 1.8 cores are all that it uses. [Socket threads](overlapping-sockets.md) have since replaced the crew.

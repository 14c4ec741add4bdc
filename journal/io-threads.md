# I/O threads that own their connections

## The problem

On eight cores a broker used at most 2.4. It [lent](overlapping-sockets.md) a socket for each read and each write, so its data thread still saw every event, and paid two visits and four
moves for a connection. At 200,000 one-record writes a second it took 11.8 µs a message, of which 1.9 were the kernel's.

## The limits

For three brokers on one machine, with 1,000 producers. All times are those of the three together.

| Limit | Cost | Rate |
|---|---|--:|
| The shared disk | 3.0 KB a record, at about 1.15 GB a second | 380,000 |
| The data threads, if they only decide | 7.9 µs a message | 380,000, less for the busiest broker |
| The load generator's eight cores | 21 µs a message at 280,000 | 380,000, unless requests share more reads |
| One core for everything | A read and its reply take about 25 µs, so one round of 1,000 sockets takes 25 ms of a whole core | About 100,000 at a p99 of 50 ms |
| The ideal broker's own code | 2.7 µs a message, on another machine | |

The goals were 4, 6 and 15 times release 0.1's rate on one, two and eight cores. The last is over 900,000, which this machine's disk cannot take whatever the broker does.

## Options

| | |
|---|---|
| Each I/O thread has a scheduler of its own | Room, memory and tenants' shares would become state that threads share, and the simulator would have to run several. Not built. |
| I/O threads handle every request, and report the socket's state | Hang-ups, probes and fences would rest on news that is a turn old. Not built. |
| **They take only writes and fetches, and anything else brings the connection back** | Chosen. The scheduler and its rules stay as they were, in one place. |
| Several deciders | It is what [sharding](sharding.md) gained from. Transactions, tiering and the mirror were being added to the same state. Not built. |

- **A recall has two steps.** The thread stops and says so, and the data thread then asks for the connection and keeps later replies. So no reply can overtake another.
- **A connection that has come back waits one turn,** for this thread's own events. Otherwise a commit could go in before the hang-up behind it was seen.
- **A thread pauses a connection after 64 KB** of parsed requests, until the scheduler has let those in. So TCP still pushes back.
- **Each thread reads in a fair order,** by the scheduler's own queue. A plain list would have shared a saturated thread by connections, and not by tenants.
- **Links move too,** once there are two threads. With one, they are the data thread's share.
- **The first thread comes** at 0.8 of a core, and another whenever those there are pass 0.6. A consistent hash moves only the newcomer's share.

The simulator runs the scheduler and the data plane as before, and not these threads. The server's tests step them turn by turn on real sockets, and three planted bugs show that those tests can fail.

## Each step's gain

Median and p99 in ms, and the data threads' time in user space in µs a message. Each is **one trial of 3 s**, so a tenth means nothing. The host took cores away in this sitting, most of all on two cores.

| Step, each on top of the last | Commit | One core, 130,000 | Two, 200,000 | Eight, 280,000 |
|---|---|--:|--:|--:|
| Loans | e3166ced | 90, 238; 11.2 | 129, 240; 10.2 | 138, 269; 8.8 |
| I/O threads | a6671942 | | 118, 230; 10.4 | 118, 208; 9.5 |
| The tail is read a pack at a time; flushes, frames and answers are fetched ahead | e99a269b | 73, 209; 10.6 | | |
| Producers in a flat table | 3f42133a | 73, 174; 10.9 | 114, 243; 9.2 | |
| The same as one unit (`lto = "fat"`), which is **not on** | | 71, 200; 9.5 | 111, 238; 8.9 | 85, 182; 8.2 |

In a quiet sitting, likewise:

| | Two cores, 110,000 | Eight, 140,000 | Eight, 280,000 |
|---|--:|--:|--:|
| Loans | 20, 30 | 20, 28 | |
| I/O threads, with the next two steps | 18, 35 | 18, 24 | 30, 72; 9.2 |
| And one commit for each log and sync, with a beat of 1 ms (db42704e) | | | **20, 34; 7.7** |
| And huge pages, which are **not on** | | | 20, 33; 7.5, with 24 MB more |

The middle row's binary counted its waits, which costs a little. The last step was not timed apart from the shorter beat.

## What we got wrong

- **That the loans were much of the data thread's own time.** Its kernel time halved, from 2.1 to 0.8 µs on two cores and from 0.9 to 0.4 on eight, and its own code took no less. I/O threads alone shorten the
  waits by about a tenth, and on two cores we cannot show a gain. What they give is room: at 280,000 a broker now uses 2.9 cores, and only 0.75 of that is its data thread.
- **That huge pages halve the wait.** Three trials on a disturbed host said so, or nearly. On a quiet one they changed nothing.
- **That the congested beat was the cause of waits of 100 ms.** Turning it off gave 95 ms for 111 on two cores, and nothing on eight. We take it that the host was the cause.
- **That a search could be trusted if the runs after it were quiet.** The host took 124 core-seconds from the search, so [the runs of 30 s](figures-before-0.5.0/capacity.md) were made at rates that are too low. On eight cores they were at half of what
  one later trial held. Release 0.1 on one core got 16,000, although it had come within 4 ms of the limit at 35,000.
- **A table for producers had [lost](less-for-each-message.md#what-lost) before.** This one can be fetched ahead without reading anything, and needs no secret, since ids that collide go to a B-tree. Its gain is within the noise on one core.

## What is left

The goals are missed: about 1.7 times on one and on two cores, and on eight 2.2 times for 30 s and 4.4 times in one short trial. With 3,000 producers no gain was shown.

The data thread's own code is 2.9 times the ideal's. Its profile on eight cores, before the last step, has no peak: copies 7%, encoding and decoding about 12%, producers 9%, the store's changes 9%, taking a link's frame 4%.
So the next large step is several deciders, and not another small saving.

- **A write spends 26 to 29 ms between its append and its answer** at 280,000 before the last step, while a sync takes 1.6 ms, a turn 1.4, the scheduler's queue 0.6 and an I/O thread's 0.2. Those do not add up to it. Long turns hold
  more writes than the mean shows, but we have not traced that.
- **An I/O thread takes 22 µs a message,** three quarters of it in the kernel. Over a quarter of the rest is the allocator, since the data thread frees what it allocates.
- **Light loads took more CPU than release 0.1** in the one trial of each, by an eighth to a quarter. The beat, which is now 1 ms, is the likely cause. We did not measure that.
- The short allowance after a wait of 20 ms has no test, and fairness among tenants on an I/O thread has none either. `cargo xtask neighbours` was not run again.
- An I/O thread that has no connections sleeps, and does not end.

## In the simulator

The simulator had a stand-in, which lent a socket for one turn. Both ends of a client's moves are now in `node/src/clients`, over a trait for the socket, and the simulator runs them. Its threads come and go with one request in fifty,
and a quarter of their turns and reports are late. It checks that every answer leaves once and in order. A hundred seeds and every script found no fault in that code. The moves of links, the number of threads and
[the standby](sync-in-the-turn.md) have only the server's tests.

## The figures before

The p99 in ms of three runs of 5 s, on another machine, with loans.

| Load | Cores | cfeff3c | Then |
|---|--:|---|---|
| `one-record` | 1 | 50,000: 65, 59, 73 | 70,000: 88, 71, 67 |
| | 2 | 60,000: 134, 64, 55 | 120,000: 62, 48, 52 |
| | 8 | | 200,000: 105, 320, 56 |
| `crowd` | 1 | 40,000: 74, 79, 50 | 48,000: 96, 187, 126 |
| `full` | 1 | 1,000,000: 129, 117, 56 | 1,200,000: 1,496, 547, 46 |

A lone producer's median was then 1.09 ms against 1.06, for 1,374 µs of CPU against 1,180.

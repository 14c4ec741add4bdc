# A rack's failover, phase by phase

## The problem

[The last entry](quick-failover.md) left three things unexplained. Among 300 brokers new leaders took 1.31 and 1.69 s, where cfeff3c had taken 0.78 s on another machine.
Dense brokers had stretches with a p99 over 100 ms while nothing failed. And stock Java producers waited 0.5 s for a fence that takes 0.23 s.

Unless it says otherwise, each figure here is of one short run on a machine with a load average of 40 to 400, at a higher priority than that other work.

## 300 brokers

This is `crowd` with a warm-up of 8 to 12 s, and the rack's loss as its only fault. Times are milliseconds from the loss.

| Build | Elected | Verdict | Committed | The median broker, and the last, has applied it | Has its roles | A client that polls has seen it |
|---|--:|--:|--:|--:|--:|--:|
| 34771c17, under the old yardstick and a profiler | 144 | 243 | 264 | 352, 444 | 357, 467 | 600 |
| `6a4d60fa`, under a profiler | 136 | 243 | 273 | 317, 377 | 327, 391 | 490 |
| The same with short time slices | 130 | 228 | 253 | 300, 351 | 311, 368 | 410 |
| Then without them | 147 | 240 | 255 | 294, 349 | 301, 369 | 380 |
| Then cfeff3c | 141 | 237 | 287 | | | 520 |
| `33c86ba1` | 141 | 239 | 263 | 309, 346 | 315, 358 | 410 |
| Then cfeff3c | 148 | 236 | 299 | | | 580 |
| Then `33c86ba1` | 134 | 225 | 237 | 277, 335 | 282, 341 | 350 |

So we take 0.7 times as long as cfeff3c, and miss 0.3 s. **We could not reproduce 1.31 or 1.69 s,** even with the old build and the old yardstick. The host had taken 330 and 123 core-seconds from those two runs.

**The yardstick was slow itself** (`b3edc84a`).

- It cut a rack off with 400 routing rules, which every packet then passed. That was 15% of the brokers' CPU in the 200 ms after the fence. It is now one table of nftables, which also takes effect at one moment.
- The thread that polls for leaders also read 600 files of `/proc` once a second, and then slept for as long as that had taken. We believe that this was the 0.7 s between the last broker and the client.

**The entry travelled over connections that did not exist yet** (`f8c23050`). The simulator charges nothing for a connection, so it showed neither of these causes.

- The tree is worked out without the dead, so a rack's loss gives nearly every broker a new parent. Each row began with a TCP handshake and two round trips of proofs.
- The voters tell everybody of a fence by datagram. If it named the controller, each broker took its heartbeat for overdue, and called a voter and another broker. So the roots of the tree got 200 calls just as they were to pass the entry on.
  The entry brings the new heartbeat anyway, and one that does not come is pulled. Now only voters call.

| Against the first | |
|---|---|
| A tree for each rack, which another rack's loss leaves alone | Not built. Old and new builds would disagree on the tree, so it needs a cluster version. |
| Connect when a rack falls quiet | Not built. Only the voters know of that. |
| **Greet, every 20 s, the children that the loss of each of the five largest racks would bring** | Chosen. An idle broker of 300 sends 2.7 messages a second in place of 2.5. |

From the commit to the last broker it now takes 83 to 104 ms, against 180. We have no run that separates the two changes from each other, or from the yardstick's.

**Tried, and taken back** (`2d8bc170`): the control thread asked Linux for time slices of 0.5 ms, which needs no privilege and should let it run sooner. The last broker had the entry 98 ms after the commit, and 94 ms without.

**What is left.** The verdict takes 225 to 240 ms, of which `rack.silence.ms` is 200. In the 100 ms after the commit the 200 survivors use 1.4 core-seconds, so on one machine that part is bound by CPU.
The longest write takes 2.2 to 3.8 s with either build. This load has no floating addresses, so its clients wait out time-outs of their own.

600 brokers with 120,000 partitions had new leaders after 0.61 s, and whole in-sync sets 4.6 s after the return.

## Dense brokers

We sampled the data threads 1,000 times a second, and listed their stretches without a system call.

| What held a data thread with 20,000 copies | For | Now (`6a4d60fa`) |
|---|--:|---|
| The sweep for retention, every second | 5 to 30 ms | 512 logs in a poll |
| Flushing an eighth of the tails, which is over a thousand logs | 5 to 20 ms | 256 in a round |
| Evicting those, two seconds later | 5 to 10 ms | 256 in a poll |
| The health check, twice a second, which added up all logs' sizes and asked each about compaction | 5 to 10 ms | The sum is taken once for each report of usage, and only compacted topics are asked. |
| **The start of a checkpoint, which clones every log's state** | Up to about 300 ms, most of it in faults of fresh pages | Its list is sized at once (`54e1009b`), which we did not measure alone. The pause remains. |

The earlier guess that checkpoints were to blame was right, but not the reason: it showed with the data in memory too, where syncs cost nothing. To take the snapshot in slices, each change of a log would have to save that log first.
One forgotten place would then lose data, so we did not build it in haste. Encoding small logs at once, in place of cloning them, would need less fresh memory, and is the next thing to try.

Two more findings:

- A sixth of the background thread's CPU went on finding the coldest of 2,048 open files, for each file that it opened. They are now kept in order.
- **The load's own collector stopped it for 20 to 93 ms, once or twice a second.** `dense` now uses the collector without pauses, as `herd` does. So its figures cannot be set beside the earlier ones as the brokers' gain.

The median second's p99 went from about 95 to 35 ms, but the second run also had that collector, and its data in memory. Taking the new roles is bound by cache misses, and fetching ahead showed no gain in that noise: 55 ms before, and 67 after.
The loss itself holds about 0.7% of a minute's writes for over 60 ms, which leaves 0.2 s for all else.

## Why a Java producer waits twice as long as the fence

We captured the resets and the requests for metadata of the 120 producers of `rack-loss-stock`. Times are from the fence.

| | |
|---|--:|
| The hooks have moved the addresses, and all connections are reset | 20 to 50 ms |
| 83 producers ask for metadata | 31 to 60 ms |
| 31 more | 71 to 137 ms |
| The last six | 173 to 347 ms |

That confirms [the guess](slowest-waits.md#a-racks-loss) of a back-off. As we know the client, a lost connection makes an update due, and a second loss before that has been sent counts as its failure, for 100 ms.
A refused attempt to reconnect can do the same again, for 200 ms. A rack's loss always ends several connections, and the longest wait is that of the unluckiest producer. We built none of these:

| | Why not |
|---|---|
| Reset one address after another | [Tried before](quick-failover.md#what-the-slowest-1-wait-for), without gain. Retransmissions draw resets too, at moments of their own. |
| Let the heir answer, and name the new leader | [Java's consumers throw](floating-addresses.md) if a broker of another id answers. |
| Make producers ask before the reset | [That made waits longer](telling-clients.md#earlier-a-nudge-for-producers-commit-1c03452-since-removed). |
| A shorter `rack.silence.ms` | Each millisecond would be gained, but [shorter blips would move leaders](failure-detection.md). |

So the goals for `rack-loss-stock` stay missed. In that run the data was in memory, and the seconds after the rack's return had a p99 of 38 to 72 ms, no more than those before the loss.
That fits the earlier finding that the other half of the slowest 1% comes from restarting brokers that share one disk with the rest.

## The other faults

`lab/yardstick/slowest-waits` now runs them with two builds in turn. These are at full load, on the busy machine:

| | cfeff3c | `6a4d60fa` | Goal |
|---|--:|--:|--:|
| `narrow-surge`: until the leaders have moved | 3.67 s | **2.38 s** | 2 s |
| `follower-stalls`: the longest write that is led elsewhere | | **567 ms** | 120 ms |

The narrow broker was left out of writes after about 0.75 s. We did not find which condition then held its demotion for 1.6 s. A stalled follower gets the short wait only after 30 s without any pause of 40 ms, which that machine can hardly have had.

## Not measured

- **`thousand` and the whole of `dense`.** The busy machine lacked the memory for the first. The one try of `dense` on a quiet machine ended in an error of the yardstick, whose text we had cut off.
  That machine very likely lacked nftables, which the cut now needs.
- **The other eight rows of `slowest-waits`.**
- **The full size on separate machines.** Last time their network alone had a round trip of 227 ms at its p99, and a write takes three. Nothing here changes that.

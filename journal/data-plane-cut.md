# Cutting the data plane at the partition

One thread decides everything in a broker. Before readers can move to other threads, or partitions to several deciders, there must be a line
along which to part them. There was none. A write alternated between its connection's state and its partition's log within one function, forty files
could borrow a log, and the turn was written twice. These steps draw the line and stay on one thread. [The connection's own step](connection-owner.md) has its own entry.

## What was done

| Step | Before | Now |
|---|---|---|
| One turn | The server and the simulator each had their own | `node/src/turn.rs`, over a `Host` that supplies sockets, threads and a clock |
| Assertions | The order of offsets, epochs and syncs stood in prose and in the simulator's checkers | About ten comparisons in `Leader`, `Follower`, a link's confirmations and the WAL |
| `Waiter` | A `u64`, whose bits 60 to 63 named the owner | An `Owner` and an index. A new owner does not compile until it is routed. |
| `Context` | 27 fields side by side | `broker`, `disk`, and the rest for one set of partitions |
| The cut | Handlers and coordinators had `&mut Replicas` | They have a `ReplicaHandle` of the new crate `partitions`, and no longer depend on `replication` or `storage` |

The two turns had differed in four ways. The simulator closed a dismissed connection at once, ignored a reset, charged nobody for a large answer, and let work
gather while connections were coming back from I/O threads. It now does as the server does, though a large answer still takes it no time. That changed the seeds' traces, and found no bug.

## The options for the cut

| Option | Verdict |
|---|---|
| A private module in `api` | Rejected. Handlers pass the replicas on to the coordinators, which are other crates, so they would still hold them. |
| A trait over `Replicas`, with the same calls | Rejected. It hides the log but keeps every answer synchronous, so threads would need the same work again. |
| Messages for everything, with one round trip for each partition of a fetch | Rejected. A partition's read depends on the budget that those before it have left, so the trips could not overlap. Nobody would ship that across threads. |
| Messages for writes and look-ups; questions with owned answers for fetches | **Chosen.** |

None of the rejected ones was built. So there are three kinds of contact, in three files of `partitions`:

- `messages.rs`. `send` returns nothing, and the outcome comes as a reply or a notice. On one thread the message is carried out at once, and the replies are read
  before the handler's caller returns. So no turn is added. No batch is copied, and a write allocates no more than before. A look-up allocates a few vectors more.
- `reads.rs`. **A fetch's questions are still answered at once.** They are owned, and they are exactly what a thread of readers would need pushed to it: an `Extent`, a passage through the barrier, and batches.
- `broker.rs`. The image and a few facts about links. Few functions wanted only the image, since `Call` carries the handle. Those now take the image.

## Where each piece of a write's state went

The test was whether the state depends on what the client has *heard*.

| State | Side | Why |
|---|---|---|
| Gaps; batches given up | Connection | A client retries only after its answer, so the connection always knows in time. The write carries the result as `Evidence`. |
| Batches owed | Partition | A refusal must hold up the *next* batch, which is already on its way. |
| The newest connection of each producer; permits; doubted retries | Partition | They compare connections, or wait for a coordinator. |
| The charge to a quota | Connection | A write that stores nothing is free, so under a quota each batch gets a receipt. |
| Which error a gap gets | Connection | It asks the partition what the log knows, by one more message. Only refused batches pay for that. |

**A wrong guess:** that all three kinds of per-connection state could stay with the connection, and travel as hints. A parked batch is appended long after its hints were made.
And once replies are queued, the second of two parked batches is appended before the first one's refusal has been read. So the partition notes that debt itself.

Three things differ, all in rare paths. A debt is noted when its batch is rejected, and no longer only when the whole request is answered. The evidence of a parked batch
is that of its arrival. A connection that owes too much is closed after its answer, and not in place of it.

**Another wrong guess:** that a leader commits only what it has synced. Three of 400 seeds broke that assertion, rightly: a new leader takes the high watermark of inherited records from a full follower.

## How it was checked

The simulator now prints a fingerprint of all that its clusters send. The cut left that of each of 300 seeds unchanged. None of those seeds shows the three differences above.

`lab/yardstick/capacity` ran the old and the new build in turn, on a machine of 32 cores that did nothing else, with data in memory. The searches took 4 s a trial, and the fixed rates 8 s.
CPU is that of all three brokers. The new builds also have that day's other fixes.

| Sitting | Build | One-record writes a second on one core, thousands | µs a record: 30,000 a second, one core | 60,000, two cores | Full batches, 400,000 |
|---|---|---|---|---|---|
| 1 | 8b56a6fb | 108, 84, 100 | 46, 54, 52 | 47, 54, 48 | 4.4, 4.4, 4.1 |
| | With the cut | 118, 108, 108 | 45, 51, 48 | 44, 46, 47 | 4.0, 4.3, 4.7 |
| 2 | 8b56a6fb | 91, 77, 80\* | 48, 45, 69\* | 45, 47, 59\* | 4.3, 4.1, 5.2\* |
| | eef85d00, with [the connection's step](connection-owner.md) too | 113, 95, 28\* | 45, 53, 68\* | 44, 53, 57\* | 3.8, 4.7, 5.0\* |
| 3 | 8b56a6fb | 113, 44, 54 | 56, 55, 51 | 47, 52, 50 | 4.2, 4.5, 4.5 |
| | eef85d00 | 50, 77, 108 | 58, 48, 48 | 53, 47, 49 | 5.1, 3.8, 4.4 |

\* The host kept the cores waiting for 260 to 270 s in all, against under 3 s in every other run. The third sitting was made for that reason.

This shows no loss and no gain. The CPU of one build differs by a fifth between runs, so a loss of a few percent would not show. The search is a poor measure with trials this short:
one stall ends it early, and the same build gave 44 and 113.

## Who owns the order of late requests

Three orders decide whether a request is late. With threads, each should stay with whoever makes the changes that it guards.

- **The metadata's index** belongs to the controller. A connection's thread may stamp with its own image's index. An image that lags makes a request look older, which is the safe side.
- **The coordinators' tick** belongs to the thread that runs both coordinators. Today `Api::point` reads that counter for every new connection and every request but a write, and six
  places set `groups.sender` as a hidden argument. The simplest way to keep that true is to leave each connection's `Fence` on the coordinators' thread. Every request but a write or a
  fetch already brings its connection back there. A fetch also moves the fence today, so a thread that serves fetches must report their times. If coordinators are ever
  spread over threads, the tick must become one atomic counter, and the sender an argument.
- **The order of a producer's connections** belongs to each partition (`writers.rs`). It needs only connection ids that rise, so one thread must go on giving them out.

## What still stands in the way of several deciders

- The handle *contains* the partitions' side. It must become queues, with a route by partition. `Api::poll` still calls `poll_writes` and `poll_lookups`, which a decider would do by itself.
- Nothing delays a reply yet, so no test has seen one late. The simulator should hold replies back before a thread does. Two places are known to need work:
  a connection's next write must wait for the last one's receipt under a quota, and a gap's extra trip lets later outcomes overtake it.
- A refusal that the connection's side makes, or that replication gives late, becomes a debt only when its request is answered. A debt for a topic that the broker does not know has no decider, and must go to all.
- A look-up names many partitions and has one budget for searching. It must be split, and its answers joined.
- These are synchronous, and need pushed state or a message: a fetch's questions, the leader hints and the log's start in a response, the check of a split send, `plan_deletion` and `sizes`.
- Coordinators append and confirm directly, so their topics must stay on their thread. Messages about transactions all pass through `api`, which hands some back.
- In `replication`, the split of `Context` only names the owners. The store still owns the WAL, a link confirms by one count, and the barrier's rounds and the tier's state are single.

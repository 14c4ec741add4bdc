# Several deciders

One thread decided everything in a broker. It was full at a quarter of a target broker's work, at about 210,000 one-record requests a second, and at 160 MB a second over 12,000 logs,
while half of eight cores idled. [The cut at the partition](data-plane-cut.md) had drawn the line. This entry is about the threads on either side of it.
[The WAL](stores-on-one-wal.md) and [the links](lanes.md) have their own.

## The design

A partition hashes to one of 64 *lanes*, and a broker deals the lanes among its *deciders*: one for two cores, as a power of two up to 8. A decider has its own replicas and store. The *front*
is the rest of the old data thread: the scheduler, the API and the coordinators.

| | At home | Away |
|---|---|---|
| When | Always, on a broker with time to spare | From when the data thread takes 0.8 of a core without its sockets, until all together have taken under 0.7 for a second |
| A write, or a link's section | Is carried out at once | Joins a batch of orders. Notices and frames come back in a report. |
| A fetch's question, a coordinator's append, a look-up | Is answered at once | The same: the front *borrows* the decider |
| An image, a health check | One step of all deciders | The same, once each has carried out its orders |
| A sync | The front starts it, and may wait for it | A decider starts it, and the WAL's thread wakes the deciders. The front is passed by. |

The hash is that of [the shards](sharding.md), with its bits reversed so that `lane % count` is an arc of the circle.

## Options

| Question | Option | Verdict |
|---|---|---|
| How the front reads a log | Messages for everything | Not built. Fetches, three coordinators and the tools would all have become asynchronous. |
| | A lock for each call | Not built. A fetch asks three questions for each partition, and each would wait behind the decider's next piece of work. |
| | **The decider lies on a desk between turns, and the front takes it** | Chosen. The thread puts it down after at most 32 writes or one section. At home the front simply never gives it back, so both modes are one code. |
| Fork and join in each turn | | Not built. It would be as simple as one thread, but the front and the deciders would never overlap, and the front has half of the work. |
| The first decider stays on the front | | Not built. It would spare borrowing for facts about the broker, and load the one thread that cannot be divided. |
| Look-ups | Split among deciders, and joined | Not built. They stay on the front and borrow, so they keep one budget and one order. |
| Coordinators | Their topics on one decider | Not possible: a lane is a function of a partition's id, and those topics' ids are not fixed. They borrow. |
| Idle deciders at home | All have every turn | Built first. With four, a light load's median was 1.1 ms against 0.7 (one run). Now only those with work or a deadline have a turn. |

## What had to keep its order

What the front finds in a borrowed decider may be ahead of the notices that it has read, and behind the orders that it has given. Nearly all of that could already happen within a turn. These could not:

- **An image waits for the writes before it.** A mirror's planned promotion closes a topic by an image, and must see no write after it.
- **The notices of an image come with it.** Or a coordinator could write in an epoch that it has not loaded.
- **A write under a quota is charged in advance,** and refunded if nothing is stored. The receipt would come after the next write had been let in.
- **A lent session needs its first view in the same message,** so the front borrows the decider for that one push.
- **A sync that has ended may not overtake one** that is on its way to the front from before the deciders left.
- **A decider's time never goes back,** though two threads read the clock. No test shows this, since the simulator has one clock.
- **A decider stalls when the front does.** It hears its peers only through the front, and would blame them. We found that by reading, and only a unit test has it.
- A response to a write names the log's start. Asking for that would have borrowed a decider for every write, so it now comes with the outcome.

**A wrong guess:** that the controller takes two requests as it takes one. Each decider reports its own logs, all in step. With the inbox's limit lowered, the first request filled it every time, and the other
decider's partitions had no leader for minutes (one seed). A full inbox now takes the rest of a broker's requests of one kind.

## What it gains

FIGURES

## The tests

Three quarters of the seeds give brokers several deciders, drawn anew at each start. A third keep them at home, a third away, and in a third they wander. A thread's turn may be 20 ms late, and may stop after any order.
The simulator has one thread, so it sees no race within a turn: the desk's locks and the WAL's lane meet real threads only in `crates/shoal/tests/faults/deciders.rs` and under load. `DECIDERS=1` runs any script with several.

## What is left

- **The front is the next limit for small requests,** at 2.5 µs each with four in flight on a connection and 3.7 with one. Its profile is flat: the scheduler 30%, the API 25%. Only a scheduler and an API for each I/O thread would divide that.
- **Link frames and pushes still cross the front,** as whole sections. Each crossing waits for its turn.
- **Groups, transactions and fetches that are not lent run on the front, and borrow.** A decider stands still meanwhile. That was not measured under load.
- A broker has a thread for each decider or for none. Two threads took a fifth less CPU than four for the same one-record load.
- The counts for other machines than those of eight cores are not measured.

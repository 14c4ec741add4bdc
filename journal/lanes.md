# Several deciders share one link to each peer

**The problem.** A broker with [several deciders](deciders.md) has one `Replicas` for each. A connection for each pair of deciders would cost
four times the sends, by the model in an independent check of 0.4.0. But a link counted its confirmations and its credit as a whole, and a dozen other things were
the broker's. Counts may differ between brokers, a peer may run 0.4.0, and `replication` was not to be rewritten.

## The design

Each decider keeps its own account of every link, with the code that a lone one had. A *switchboard* on the front greets, splits and joins (`replication/src/switchboard`).

From version 12 each end names its count in its greeting. The lanes then fall into as many *groups* as the larger count. Both counts are powers of two, so a group
joins exactly one decider to one decider, as their *channel*. A frame is a row of sections, each with five bytes before it. The switchboard reads only those.
Between two brokers with one decider each there are no sections, and only the greeting differs from before.

| | Is done | Why, or how |
|---|---|---|
| Sessions, points and their count | for each channel | A decider that stalls holds up only its own partitions. |
| Credit | for each decider, summed over its channels | It may use the 16 MiB that the others leave, and a D-th of them in any case. So one hot partition has the whole window, a link has at most twice that, and nobody waits for another's credit. |
| The read barrier | for each channel | Only the decider that has a partition knows its proposals. Rounds come from one atomic counter, so an arrival means the same to all. |
| Read indexes | once | One question is in flight, and all get the answer. |
| Requests to the controller | by each, joined within a turn | See below. |
| Pings, silence, contact | by each | All ping at the same health check, so the pings share a frame, and so do the answers. Any frame ends the silence for all, by a shared time. |
| Dialling | by the first | Every decider has a peer for each partner of the whole broker, so all accept the same greetings. |
| Hanging up | by any | A link that is merely of no more use stays until all have said their last words. |
| Answer times | taken by each, judged by the first | The others tell it every 25 ms, and at once when a wait passes a mark. Credit counts from its arrival at the switchboard, so our own busy decider is not held against a peer. |
| Probes | by the first | They go to a decider that has a log, since only that can write. |
| Early commits | for each channel | A fellow's word names its session, and so needs nothing new. |
| The pace of catching up, and of uploads | once, behind a lock | Those in debt have equal shares of the rate. `rebuild.bytes.per.second` holds for the broker, and one partition can have all of it. |
| Rounds, ranges in memory, bulk connections | by each | They are divided among the deciders that feed a laggard just then (`base/src/sharers.rs`). Each has at least one connection. |
| Repairs | by each | Four patches at a time are divided by D, and each has at least one. |
| Probation, rests, the budget for comparing retries | by each | They are only hints, and were left alone. |
| Inquiries; ranges | dealt by partition | |
| Messages about transactions | by any | The front routes them. They never had an order. |
| Usage, damage, cramped logs, nearness | merged at the health check | The controller replaces a broker's report, so there must be one. |
| Deleted topics | by the first | All deciders act on an image in one step. |
| The object store's marker, cards, timelines and trouble | by the first | The others tell it their trouble, and it tells them their rights (`tier/src/colleagues.rs`). The cache and the uploads are divided as rounds are. |

The timers of several deciders fall on multiples of 25 ms, so that a light broker wakes once for all. In `switchboard/tests`, three idle brokers with 16, 4 and 1 deciders
send exactly as many frames in 20 s as three with one.

## Towards 0.4.0

A link that is made below version 12 has no sections, and an *interpreter* makes several deciders speak as one. It renumbers points both ways, confirms only
what all deciders have, deals credit out in the order of sending, and answers the barrier once all have. It reads every message and copies every batch, on the front.
**Such a link stays so until it ends,** also after the raise: hanging up would begin every session anew, on all links at once. Its cost was not measured.

We first meant to keep one decider below version 12. But a broker with an empty folder learns the version only after its stores have been made, and
the interpreter is 180 lines that nobody else must know of.

## Options that lost

| Option | Why |
|---|---|
| A section for each of the 64 lanes | A frame would have up to 64 heads and counts, also between brokers with one decider. |
| Credit, pings and the barrier in the switchboard | It is the cleaner cut. But a leader asks for a peer's silence and room with each review and write, and the front would have to know each decider's proposals. Most of `link` would have been rewritten. |
| Each decider judges peers by itself | It sees a D-th of the answers, and compares with fewer peers. The thresholds were tuned on the whole. |
| A fixed D-th of each budget | One large partition would be rebuilt, or read from its tier, at a D-th of the rate. |
| One debt for all deciders | On one thread the first would always be first, and starve the rest. |
| A message to each decider when a peer is heard | It would wake all of them for every frame. |

## What went wrong

Seeds 2086 and 1175 could not force a leader for 270 s. Their controller's inbox had been lowered to four partitions. Two deciders reported their logs
at the same instant, every 300 ms, and the first one's request filled it each time. **We suspected a lost wake-up of the WAL,** since a report waits for a sync.
Keeping step had been meant to save packets, and it made chance unfair. The inbox has been mended, and one turn's requests are now joined as well.

## How it is checked

`switchboard/tests` runs three brokers with every pair of counts, at versions 11 and 12, with a queue between any two parts and a disk for each decider. After each event no leader
may have committed beyond a disk. Ten planted bugs each fail there. The model was not changed: it has one partition, and a channel is to that what a link was.

## What is left

- Sections pass the front twice, though it only moves them. An I/O thread could hand them to their deciders.
- With 16 deciders all uploading, [objects are smaller](bugs/uploading-deciders-pass-their-budget.md). Sweeps and scrubs of the object store are not divided at all.
- A decider that rests from old records, because large packets are lost, does not tell the others.

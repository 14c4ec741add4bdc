# A broker takes in what its followers deliver

**The problem.** A broker admitted 64 MiB of writes, whatever its links could carry. Below about 400 Mbit/s that outlasted the 2.8 s after which it failed them. They stayed in the log,
and [their retries filled the links for good](bugs/backlog-becomes-a-storm-of-retries.md).

## The rule

Each follower has an account (`replication/src/link/delivery.rs`). A batch is owed from its append until that follower has synced it, whether or not it has been sent, or its producer still waits.
A write that needs a follower with a full account stays in its socket, in that follower's own fair queue (`node/src/scheduler/followers.rs`).

| A follower may be owed | When |
|---|---|
| 256 KiB | Always |
| What it has confirmed in 0.75 s and one and a half idle answers | No answer has lately been late. This doubles with each answer. |
| Its rate over 2 s, for that time | Answers are late |
| Its rate for 1.5 s, and 8 MiB until an answer is late | Its kernel has all that was sent, so only its disk or its threads can be the limit |

At most a sixth of that may wait in the link's socket. A light write passes a full account, by up to 2.5 MB. An account that has been full and silent for 2.8 s is *jammed*: its queue is let go, and the leader refuses those writes without appending them.

**This changes promise N7.** A write that has gone in fails at its own time-out, or once for 2.8 s nothing of its partition has been committed, and no link that it waits for has delivered older batches. A broker's own writes have 5 s.

Two judgements had to learn of overload. A leader drops a follower only after twice the usual time if that one still confirms, and most others have a queue too. And a broker that holds writes back, and delivers twice what it receives, reports that its clients keep it busy:
its answers wait behind its own batches, as those of any successor would. Without that, a lone hot leader was demoted after 2 s, and so was its successor.

## What was tried

Three brokers ran on four cores of a crowded machine, behind a switch with uplinks of 40 Mbit/s and queues of 100 ms. Six producers of librdkafka offered three times the limit, in batches of 1 MB, for 50 s. Plain TCP got 1.00 of that switch. Each row is one or two runs.

| The limit is | Acknowledged, of the links' limit | Light writers: median, and longest | |
|---|--:|--:|---|
| What was confirmed in the last 0.25 s and more | 0.74 to 0.81 | 0.9 to 1.4 s; 3.9 s | Followers dropped in most runs |
| The same over 0.6, 0.9 and 1.2 s | 0.76, 0.82, and 1.01 with copies missing | 1.6 to 2.3 s; gaps of 8 to 16 s | Most ISRs shrank |
| The rate over 2 s, for 0.5 s | 0.79 | 1.3 s; 2.8 s | |
| That, and the socket's backlog | 0.91 | 1.0 s; 1.9 s | No copy dropped |

**Our wrong guess** was that confirmations would do, as acknowledgements do for TCP. But brokers follow each other, so a confirmation waits in one stream behind the follower's own batches. They come in bursts, a short memory repeats each burst larger,
and two leaders that share a round trip keep whatever shares they have. A small model of three uplinks showed that in seconds: 0.80 for the first row, 0.87 for the third, and 0.99 for the backlog. It gave no gain for subtracting the queue of the way back, which would have needed a new message.

| Reasoned about, and not built | Why not |
|---|---|
| One window for the broker | Writes that wait for one dead follower would fill it. |
| Credit for each connection whose writes are answered promptly | A crowd of occasional writers would all begin from nothing. |
| Writes that are parked at their partitions | They would fill the broker's room all the same. |
| `TCP_NOTSENT_LOWAT` in place of looking at the backlog | It changes how quick links are written, and we had no such link to measure. |

**A trap at the disk.** With a first limit of 256 KiB, a burst on disks with syncs of 100 ms settled at 15 MB a second, where it had passed at several times that. The WAL judges its disk by the frames that it has been given, and the old burst of 64 MiB had hidden that. Hence the 8 MiB.

## Where it stands

The cases of `lab/cases/produce/threefold_load.py` are the first two rows. All are single runs of 50 s on that crowded machine, so they show orders and not percents.

| Three times the limit | Acknowledged | Longest light write | In 0.5.0 |
|---|--:|--:|---|
| 40 Mbit/s, all brokers lead | 0.87 to 0.91 | 1.9 s | 0.00, and 18 leaders moved |
| The same, one leader | 0.98 | 0.9 s | 0.04, and 5 leaders moved |
| 200 Mbit/s | 0.95 | 1.1 s | |
| Two Java producers, whose five batches in flight never fill the link | 0.8 | 0.4 s | |
| Queues of 1 s, and a round trip of 40 ms | 0.82 | 3.8 s | |
| Only the followers' syncs take 300 ms | 12 MB a second | 2.9 s | None; 2,003 refusals |
| **All syncs take 300 ms** | **5.3 MB a second** | 1.9 s | 9.4, with no refusal |
| **10 Mbit/s; nine brokers at 20; 20 at a round trip of 300 ms** | **0.73; 0.79; 0.36** | **Gaps of 21, 12 and 26 s** | |

The last row is [an open bug](bugs/large-batches-outlast-narrow-links.md). The one before it is a cost. By reading, the WAL takes a disk that has become slow for saturated, and allows it a backlog of 300 ms, which is one sync. 0.5.0 overshot that with its first 64 MiB, and fell towards the same rate.
The run with queues of 1 s had two elections, before the waits for peers followed the round trip. A shortage of cores was not tried.

After a machine's outage of 20 s at 37% of the limit, the backlog of 2,200 records was gone within 20 s of its return, and every copy was in sync within 30 s.

On loopback, with data in memory, both releases kept up with 300 MB a second of large records, and with 150,000 small ones, in three runs each. The median small write took 69 to 88 ms where 0.5.0 took 40 to 50, on cores that other work kept full.
That build also had the changes to the control threads, and we did not tell the two apart. No quiet machine was measured.

# Last deliveries

**The problem.** A share group gives a record up after five deliveries. In 0.5.0 the fifth went alone only if the fourth had ended without a word. The wrong guess was that a member which says
"release" has looked at the record. franz-go releases all that it has fetched when it closes, also in a panic. So [289 of 299 good jobs went with one bad one](bugs/bad-job-takes-its-neighbours-along.md).

## Options

Only the last was built. The other figures are worked out for the two cases: 300 jobs, and a member that fetches one response ahead.

| Rule | Lost beside one bad job | Lost in clean restarts | Against it |
|---|---|---|---|
| A release that closes a session does not count | 0 | 0 | The bad job is released in the same way, and would end its workers for ever. |
| Every last delivery goes alone | 1 | 1 for each restart | The next last delivery is fetched ahead, and released unseen. |
| And the two before it go in sixteens and fours, much as in Kafka | 1 | 0 | The job behind the bad one keeps it company to the end. |
| **And a session that holds a last delivery gets nothing else** | 0 | 0 | A member works on nothing else of that leader meanwhile. |

Such a session's fetch is answered empty after a quarter of the time that it has held the record, and at least 2 ms. It cannot simply wait, since a client sends no verdict while its fetch is unanswered.

The opposite rule, that a last delivery goes only to a session which holds nothing, was dropped at first. A member that always holds something would either starve that record, or have to be starved itself until it held nothing.
Offsets go out in order, so within a partition the last deliveries come first anyway.

Offsets say nothing across leaders, and a client puts their responses into one poll. That still [lost one good job for each other leader](bugs/bad-job-takes-other-leaders-jobs-along.md), measured as 2 of 89.
So the coordinator grants each member one last delivery at a time, in the save that the record waits for anyway (`shares/src/group/claims.rs`). One for the whole group would also cover members that share a process.
But each lapsed lock would then hold up every partition for 30 s.

That was not enough for [clean restarts with six leaders](bugs/clean-restarts-give-up-jobs-of-several-leaders.md), where each gave its sixteens and fours at once, and most went unseen.

| What needs a claim | Given up, of 600 |
|---|---|
| Nothing | 34 to 45, in four runs |
| Last deliveries | 17, in one run |
| **Also the two deliveries before, if the last one ended with its session or its lock** | 0, in four runs |
| Those two, however the last one ended | Not built. Wherever workers release records to try them again, partitions would queue for each member's claim for ever. |

`Window` gives up only a record whose delivery began as a last one. So a limit that is lowered under a delivery costs one more delivery, and no record.

## Nothing beside it

[What a member already held](bugs/last-delivery-follows-another-bad-job.md) could still end it. Every delivery waits for a save anyway, so each save now lists the partition's holders, and the coordinator is a readers-writer lock for each member.

| Question | Chosen | Otherwise |
|---|---|---|
| A busy member never holds nothing | Once it has been denied a last delivery, it is denied all else, until somebody has taken that. | If it only passed the record by, that would wait for as long as the queue is busy. |
| A long job would then stop its member | A member that has renewed a lock is not drained. After each denial its leader offers it the records behind. | Q18 would break. |
| Its next fetch might begin at another partition | It begins where the last delivery waits. | With many partitions at one leader it would rarely get back there. |
| A new coordinator knows no holders | It grants no last delivery until each partition has saved, or a lock's duration has passed. Nobody is drained meanwhile. | Writing the holders down would cost every first delivery a sync. |
| Not counting a last delivery that had company | Not built. | It needs no wait, but delivers a record more often than the limit says. |

One worker drained 30,000 jobs from three leaders, and released the bad ones at once. These are seconds until the last bad job was given up, in single runs of a debug build on three busy cores:

| Bad jobs | | Java | librdkafka | franz-go |
|---|---|--:|--:|--:|
| 1 in 1,000 | before | 1.0 | 1.6 | 2.0 |
| | after | 1.4 | 1.3 | 2.8 |
| 1 in 100 | before | 3.9 | 4.4 | 5.9 |
| | after | 5.2 | 5.0 | 6.1 |

A queue without bad jobs was not timed. Its saves are longer by a few bytes for each holder.

## A checker that was wrong

`share-group-through-faults` once told of 2 skipped records of 54,040, and kept no logs. It excuses a record if the killed process's last line about it is "got". But one thread's release and another's second delivery wait for the
same save, so "release 1" can be printed after "got 2". On 0.5.0, with no fault of a broker, 14 kills of 12 members left 6 such records. That fits the failure, and does not prove it.
The checker now goes by the process's highest delivery, and tells the story of a record that it misses.

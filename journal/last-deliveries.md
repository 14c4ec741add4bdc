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

The opposite rule, that a last delivery goes only to a session which holds nothing, was dropped. A member that always holds something would either starve that record, or have to be starved itself until it held nothing.
Offsets go out in order, so within a partition the last deliveries come first anyway.

`Window` gives up only a record whose delivery began as a last one. So a limit that is lowered under a delivery costs one more delivery, and no record.

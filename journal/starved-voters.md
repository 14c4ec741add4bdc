# No word of a controller

At 1,000 brokers on one machine, brokers sometimes went without a controller for half a minute. We had put that down to the load average. `cargo xtask scale` now
says for each phase who was elected when, how long the control threads' turns took, and where the cores went. That showed several causes, and the worst
needed no load at all. The figures are in [scale-runs](scale-runs.md).

## A blank voter asked everyone but the one who would answer

Two runs elected nobody in 120 s **on a machine that was 94% idle**, and a third took 39 s.

A voter with no state may take its first only from another voter, or from a broker that has known a controller. Others ignore its pull. It pulled from whichever peer had last
said that it was ahead, and while there is no controller a thousand brokers call it every second. So one pull in hundreds went to the voter that would answer, at up to 1.6 s
each, and the first election needs every founder. A founder that was among the first to join never met this. Every message now says whether its sender would answer.
The quorum's test world shows it with 600 brokers, and not with 100.

## Each new controller was deposed by its own work

On 125 brokers confined to four cores, a returning rack saw four controllers in six seconds. Each was sent every in-sync proposal at once, decided them
in one turn, was silent for over a second, and lost the office together with that work.

- Proposals that no write waits for are decided 10,000 at a time, and kept once however often they are repeated.
- They go round through one other voter, where they went through four as soon as the controller was 150 ms behind.
- A controller that has just succeeded another may be silent for 3 s, for its first 10 s. **The price:** if it really hangs then, its successor comes 2 s later.
  A crash or a power cut is acted on as quickly as before. We weighed a wait that doubles with each election, and one that follows the measured gaps. Both need memory that voters do not share,
  and both protect only the second victim.
- A controller timed its data thread across its own long turn, took that for a stall, and handed over.
- One whose voters are slow stops its heartbeats after 1.5 s, as before, but keeps the office for 2.3 s in case they answer.
- A voter answered every pull. One spent 1.4 s of CPU in a single turn of the failover, we believe on copies of the entry. A broker now answers 32 MB a second.

## Voters whose every turn is late

The simulator can now make each turn of a control thread wait, and charge it for the metadata that it handles. With three of five voters left and turns of up to 600 ms,
an election took 10 s and four terms, and its winner lasted two seconds. We changed four things. Without the third, turns of 350 to 700 ms still elected nobody in 15 s.

- A voter that wakes late excuses its leader's silence, and could do so turn after turn. Now it does so once.
- Each retry of a trial threw away the answers so far, and retries came faster than answers.
- All three passed their trials and split the vote, since their turns to stand were 100 ms apart and a message took 800. A voter now makes way for a better candidate, once a term.
- A ballot got 150 ms, and then twice as long each time. A voter that has been late itself now begins with the longest.

Twelve seeds with such turns then elected one in 5 to 14 s. **Such voters still fence nobody,** because a witness's report is good for only 120 ms and two round trips. We left that: evidence that old
is what fences the living. A controller that alone is so starved [can be replaced](fresh-seeds.md#after-seven-more) when a fence is overdue.

## What the return cost

Every broker applies every entry, and copies each page of partitions that it touches, since its data thread still reads the old image. (Pages have [since become cheaper](scale.md#the-kernels-share-was-fresh-memory).) A leader's proposals are scattered over all pages.
Changing each of 200,000 partitions once took, as the best of eight on a busy machine:

| Entries | In order of partition | In order of leader |
|--:|--:|--:|
| 1 | 36 ms | 64 ms |
| 20 | 33 ms | 115 ms |
| 200 | 34 ms | 594 ms |

A thousand times the last is the 554 core-seconds that we had measured. Routine proposals are now decided in passes, in order, with a rest between passes of 5 µs for each partition in the cluster.
**The price** is that a copy may rejoin 0.2 s later at the target's size, and that its leader cannot drop another follower meanwhile. Copying partitions with `memcpy` gained nothing.

Leaders also looked at each outstanding proposal every 25 ms, which took a third of all CPU in a return on four cores, and so delayed the answer that would have ended it. One that
waits only for the controller is now looked at every 300 ms.

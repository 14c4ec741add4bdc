# Fetch sessions on the I/O threads

## The problem

One thread decides everything in a broker. In the target's mix, an eighth of a target broker answers 23,000 fetches a second, which is twice its writes, and an independent check of 0.4.0 found the data thread
at 0.59 of a core with readers and 0.30 without. Its profile was flat: a fetch passed the scheduler, the connection, the fence, its session and the barrier twice, and each step missed the cache.
So no small saving would do. The fetch had to stay away from that thread.

The limit is that thread without readers, which is half its time. The goal was that limit, and with it a third of a target broker.

## The options

| Option | Verdict |
|---|---|
| Share the logs with readers, under locks or epochs | Not built. It breaks the one rule, and the simulator could not draw the races. |
| A message for each of a fetch's questions | Not built. It is three trips for each fetch, and leaves the data thread the same look-ups. |
| A second, simpler fetch for tailing consumers | Not built. Every rule about ends, budgets and clients would be written twice. |
| Every session always on pushed views, with cold reads by message | Not built. A light broker would pay for the views, and the budget, the read-ahead and the bookmarks would all have to cross threads at once. |
| **One session, two sources. It is lent to its connection's I/O thread while it keeps up, and anything else brings it back.** | Chosen. It is the rule that [connections](io-threads.md) already follow. |

- **A session is lent with a fetch that the scheduler has let in,** and that fetch counts as unanswered until the session is back. So the scheduler's order, hang-ups and closes needed no new state.
  The I/O thread takes the loan only if it has passed on no later request.
- **A view never refuses.** Errors, hints of leaders, redirections and the handling of cuts stay with the logs, so none can rest on old news.
- **A view passes the barrier by tickets.** The I/O thread numbers its fetches. The data thread counts a number as arrived when it hears of it, which is later than the truth and so is safe.
  A view names the last number that had passed when the view was made. The fetch then gets what the log would have given at that instant. No clock has a part, and a late view only delays.
- **The same order keeps rights and quotas.** An image, a close or a recall goes ahead of any later view, and no record is served without one. Each fetch under a quota is reported with its ticket, so a debtor is
  recalled before it is served. The response that makes the debt names no throttle time, and the next fetch waits it out.
- **Memory is bounded three times:** 16 MiB on the way to a thread, 16 MiB or a second of batches kept there, and a client that does not read goes back to the scheduler.
- **A loan costs as much as a fetch of all its partitions.** After one that ends early, the session stays for 250 ms, and twice as long each time, up to 16 s.

## Each step's gain

The share of the data thread's samples that readers take, in the mix at a sixth or a seventh. Each is one profile on a busy machine, of a build without LTO.

| Step | Commit | Share |
|---|---|--:|
| Before, by the check's figures | | 50% |
| Loans. Each fetch asks for its pass, and is pushed a view for it | 9737cb76 | 33% |
| A fetch at the end only has the peers asked, and the view that brings its record covers it | f1849972 | 21% |
| Fetching the log and its last batch ahead of a push. **Taken out.** | a8fac961 | 21% |

A stream with one reader drops the batches that this has passed. That saves 8 MB on two threads (134, 128 and 133 MB against 122, 122 and 125), and no CPU that we could see.

## The result

Release builds in turn, three times, on a quiet machine of 32 cores: 6f6b125c, and the same with this work taken out. Both have that day's [gathering](gathering-on-demand.md). Data is in memory, without TLS. The measured broker has eight cores and
all the readers, and a trial lasts 3 s. The load checks error codes and gaps, and not contents. Half of a target broker could not be tried, since the load may open only 20,000 files.

| Share of a target broker | | Data thread, cores | Whole broker, cores | Write p99, ms | Memory, MB |
|--:|---|---|---|---|---|
| 1/8 | Before | 0.44, 0.61, 0.47 | 1.4, 1.8, 1.6 | 14, 16, 14 | 110 |
| | After | **0.35, 0.39, 0.33** | 1.8, 2.0, 1.7 | 14, 20, 13 | 145 to 168 |
| 1/5 | Before | 0.69, 0.86, 0.77 | 2.2, 2.5, 2.3 | 42, 55, 34 | 136 |
| | After | **0.57, 0.57, 0.55** | 2.8, 2.7, 2.6 | 36, 33, 32 | 189 |
| 1/4 | Before | 0.83, 0.97, 0.93 | 2.8, 2.9, 2.6 | 47, 176, 195 | 150 |
| | After | **0.74, 0.82, 0.75** | 3.5, 3.6, 3.4 | **58, 57, 59** | 230 |
| 1/3 | Before | Full. It carries 28,600 to 29,300 of 30,800 requests a second. | 3.2, 2.9, 3.0 | 2,026, 2,510, 1,566 | 183 |
| | After | 0.97, 0.98, 0.95. It carries 30,400 to 31,400. | 3.9, 4.0, 4.1 | 1,339, 1,194, 824 | 287 |
| A light load, two cores | Before | 0.68, 0.65, 0.64 | 0.70, 0.67, 0.65 | 1.5, 1.6, 1.5 | 13 |
| | After | 0.68, 0.67, 0.67 | 0.71, 0.70, 0.69 | 1.7, 1.6, 1.5 | 13 |

**The goal is missed.** The data thread's time falls by about 27% and not by half. A broker holds a quarter where it held a fifth, and at a third it keeps up with the rate but not with the wait.
Without readers, the other two brokers' data threads took 0.44 to 0.57 at a quarter and 0.55 to 0.74 at a third, so writes alone leave little more.

**It costs a busy broker 15 to 25% more CPU in all,** and 40 to 100 MB. The sessions' work has moved and not shrunk: 11 µs a fetch on an I/O thread, where the batches are cold. The pushes come on top, and so does one more thread or two.
A light broker lends nothing. Its CPU was 3% higher and its median wait 0.04 ms longer, which three runs cannot tell from noise.

## Wrong guesses

- **That a pass would be cheap.** It took a message, two looks at the barrier and a view, which was as much as the push of the record.
- **That the push waits for memory that a prefetch could bring.** What is left is spread over a dozen look-ups and the copy from the log's open pack.
- **That a question to a view changes nothing.** To locate a deleted topic makes a cursor forget it, and gives the error once. The I/O thread swallowed that error, so a session by name went on in a new topic of the
  same name. We found it by reading, before any release. No seed makes a topic anew under a session.
- **That nudges could simply run on each thread.** A session that moved would be nudged twice. A round now recalls all sessions, and each is lent again with its next fetches.

## The tests

Two fifths of the seeds keep I/O threads throughout, and three quarters hold orders or reports up for as long as 20 ms. In 300 seeds, I/O threads answered 149,000 fetches of 26,000 loans.
`scripts/lent_sessions.rs` has a story for each rule, and sixteen planted bugs show that those can fail. The first stories missed three of them, since a session's response names only what is news.
The case `io-threads-serve-each-record-once` reads with librdkafka while real threads come and go.

A lent client that stopped reading was sent 5 of 80 MB, by hand, and no test repeats that. Nor has any a leader's change under pushed batches that the new leader lacks.

## What is left

- **Several deciders.** Views, tickets and subscriptions are for one partition each, so a thread can take them from several feeds if it routes its asks. But a session that comes back still asks one `ReplicaHandle`, at once.
  That needs refusals in views, and reads by message.
- **Clients without sessions,** such as librdkafka, ask for a pass for every partition of every fetch, since each response should name every end. Their gain is smaller, and was not measured.
- **A consumer that names another rack** and reads from the leader is never lent.
- **The busiest tenant** that `shoal status` names goes by the data thread's time, and so no longer shows such readers.

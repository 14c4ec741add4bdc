# Two plain event loops, and no async runtime

**Problem.** Nearly every request is one record, so its cost is system calls and wake-ups: a small
request was measured at 4 µs of CPU when the loop is busy, and 24 µs when it must be woken. A thousand
idle brokers must fit on one machine. And gossip and Raft must never wait for data or its disk.

**Options.** Only the chosen one was built; the comparison is reasoning.

- **A thread for each connection.** Thousands of threads a broker, and a wake-up for every request.
- **tokio**, which was the first plan. The deciding code is two state machines, each with one owner.
  A task for each connection would pass every request and reply through a channel to that owner, and
  the scheduler, not we, would decide when a batch is complete.
- **io_uring.** Fewer calls, but often blocked in containers, so the plain path is needed anyway. It was
  [built and measured later](io-uring.md).
- **mio, with one thread for each state machine.** Chosen. A turn reads every socket that has
  something, polls the state machine once, and writes each socket once.

**What keeps a message cheap.** A socket is registered once, edge-triggered, for both directions. A
short read is taken to mean that the socket is empty, which saves the read that would only say so;
the exception is a hang-up that arrived with the data, and brings no second event. Mail between
threads costs a system call only when the receiver is asleep. All sockets are read into one buffer,
so an idle connection holds none. Disk threads are made when there is work, and retire.

**Memory for clients.** Unanswered produce requests drain by themselves, so at their limit producers
wait in line. Half-sent requests and unread replies do not: pausing everyone at that limit would let a
few clients stop the rest, or deadlock on frames that can never finish. There, the client that has
held the most for longest is disconnected.

**TCP's back-off.** After a cut, TCP retries ever more rarely, and may stay silent long after the cut
has healed. So a connect gets 0.5 s and is then tried afresh, and a connection whose bytes go
unacknowledged breaks after 1.5 s (control) or 3 s (data) and is dialled again.

**Logging** has a thread of its own and drops lines when it falls behind, because the log may be on
the very disk that hangs.

**Measured**, on a 32-core machine that was busy with other work:

| Idle brokers | Cores for all of them | Private memory of one | Threads of one |
|---|---|---|---|
| 300 | 0.8 | 0.7 MB | 3 |
| 1,000 | 1.7 | 1.0 MB | 3 |

Under `strace`, with 400 producers writing 5,000 records a second to three brokers, one broker made
7,911 reads (5% of them in vain), 7,784 writes, 1,483 waits and 4 `epoll_ctl` calls in three seconds.
After silent cuts of 15 s and 28 s, the in-sync sets were whole again 1.0 s and 1.7 s after the heal.
5,000 idle clients cost 1.2 KB each. Thirty clients that each sent 60 MB of a 100 MB frame took a
broker to a peak of 527 MB, and all 5,000 others were still answered.

**Another allocator did not pay.** glibc's allocator was about a fifth of a loaded broker's profile, so we
tried mimalloc with its defaults: three brokers, 120,000 records from 400 producers, three runs each in
turn. User time fell (3.5 to 4.0 s, against 2.5 to 3.0 s) but system time rose by more (3.5 to 4.8 s,
against 4.8 to 6.2 s), peak memory doubled to over 120 MB, and an idle broker took 10.7 MB instead of
0.5. We kept glibc's. Allocating less is the better lead. That held for a light load only: at
saturation mimalloc [doubles the rate](many-cores.md), and [we now use it](allocator.md).

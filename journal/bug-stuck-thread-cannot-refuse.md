# stuck-thread-cannot-refuse

**Status:** open, no time. **Kind:** C.

**What is left:** A broker whose data thread is stuck refuses nothing, so its clients wait for their own time-outs. It is fenced after about 3 s. `open_bugs::stuck_thread_cannot_refuse` is expected to fail.

The data thread owns the clients' sockets, so no other thread can answer on them. No fix was tried in code.

Another thread could only hang up, since it cannot know how much of a request or an answer the stuck thread has moved. That would spare clients their time-outs, but it is no refusal, and it needs every client's socket to be shared between threads.
`/livez` fails after 10 s, and a supervisor that then kills the broker has the same effect.

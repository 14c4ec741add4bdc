# stuck-thread-cannot-refuse

**Status:** open, no time. **Kind:** C.

**Feature:** failover. **Title:** A broker whose data thread is stuck sends no error.

**What is left:** A broker whose data thread is stuck sends no Kafka error. Its clients' connections are closed once it has been fenced, after about 4 s, and without a controller they wait for their own time-outs. Nothing is lost. `open_bugs::stuck_thread_cannot_refuse` is expected to fail.

**Met:** in one fault.

**Test:** `stuck-leader-gives-no-error`, `stuck_thread_cannot_refuse`.

**Found by:** the survey of `a6a1108`, among the limits that the documents admitted.

**The cause.** The data thread owns the clients' sockets, so no other thread can answer on them. Its clients used to wait out their time-outs, 30 s for a stock producer, though others led after 3 s.

**The fix.** Once the broker is fenced and its data thread has been silent for 3.5 s, the control thread has the clients hung up on, and again every second (`node/src/control/hang_ups.rs`). Clients retry after that as they do
after an error. The sockets are found in `/proc/self/fd`, so no socket is shared between threads and a well broker pays nothing (`server/src/net/hang_up.rs`). Each is only shut for writing, so what a client has sent can still be read.

**The tests.** `refusals::the_clients_of_a_stuck_data_thread_are_hung_up_on_but_not_those_of_one_that_stalls`, a unit test with real sockets, and the case `stuck-thread-keeps-its-clients`, which stops the thread by ptrace.
We saw the case fail without the fix.

**Why it is no refusal.** Another thread cannot know how much of a request or an answer the stuck one has moved, nor the state of its TLS. Any bytes that it wrote could be taken for part of another answer.
Without a fence we do not hang up, since the clients would only come back, and a broker that is merely starved would have to take them in again.

**An independent check** stopped data threads for 4 to 9 s under an idempotent producer, with eleven hang-ups, and none of its 24,517 records failed or was lost or doubled. Another noted, by reading, that hanging up takes two free descriptors.
A broker that has none only logs a warning.

**The cost.** The clients of a broker that recovers after such a stall connect anew.

**Why this is a limit.** In any broker some thread is the last to handle an answer before the socket, and a fault that stops any one thread can stop that one. A second thread for refusals would only be another that can stick,
and could write nothing while the first may be amid an answer. A client retries after the hang-up as it would after the error, and it comes within the same 5 s. Without a controller there is no other leader to retry at, and that takes a second fault.

This was filed as a limit. An independent check of 0.3.0 showed that it can be fixed or narrowed, at the price of a wait, an error or a new format.

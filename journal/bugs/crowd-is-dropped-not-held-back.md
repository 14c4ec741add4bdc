# crowd-is-dropped-not-held-back

**Status:** open, no time. **Kind:** A.

**What is left:** A burst of over 512 MiB from hundreds of producers gets connections closed, and their writes with `acks=0` dropped.

**Met:** in overload.

**Test:** `crowd-is-dropped-not-held-back`.

**Found by:** an independent check of 0.3.0.

- `crowd-is-dropped-not-held-back`: 450 producers each send three batches of 1 MB with acks=0, and stay connected. The control sends as much from 50. On 0.3.0 it says: "333 of 1350 writes with acks=0 are not stored; 0 producers saw an error"

- **Promise:** P62, an overloaded broker holds back its producers and loses nothing. P4, and docs/guarantees.md: a write with
  `acks=0` that has reached the broker is not dropped. docs/security.md names the bound of 512 MiB and says that it costs a
  connection. It does not say that well-behaved producers reach it.
- **Trigger:** no fault. 450 producers each send three batches of 1 MB at once, and stay connected. It takes a large burst from
  many connections to one broker. The case speaks the protocol itself.
- **Seen:** 3 of 3 runs. 340, 385 and 409 of 1,350 writes were not stored. The last run was at a load of 16, so it is not starvation.
  No send failed. The only trace is one warning, "memory for clients ran short". There is no cluster event. The control sends as
  much from 50 producers, and held (1 of 1). In single runs by hand, 400 producers lost 124 of 1,200 writes, and 280 lost none.
- **With a stock client,** by hand: 450 librdkafka producers each sent six records of 990 KB. All were reported as delivered.
  - With `acks=0`, 85 records were lost in 1 of 2 runs. With three records each, none was (1 run).
  - With librdkafka's defaults (`acks=all`, no idempotence), the log ended 44 and 89 records too long in 2 of 2 runs. The broker
    had closed connections, so these are taken to be retries. Such a client may store twice, but here no fault caused it.
  - With idempotence, the count was right (1 run, in which no connection was closed).
  - The same bytes from 50 producers gave the right count, with `acks=0` and with the defaults (1 run each).
- **Cause:** `Scheduler::visit` (crates/node/src/scheduler) reads a connection's next request before there is room for it. The I/O
  threads read further ahead. All of that counts in `Connection::held_bytes`. At 512 MiB, `Scheduler::evict_hoarders`
  (scheduler/eviction.rs) closes connections and drops what was read from them. So the clients pay for bytes that wait on the broker.
- **Fix:** do not begin to read a large request while memory for clients is short. Let TCP hold it back. Evict only for bytes that
  wait on the client: half-sent requests that have stalled, and unread responses.
- **Elsewhere:** any large request that waits for room counts in the same way, whatever its `acks`.

No fix has been tried.

# A connection has one owner

Each fix in `api` had added a part with its own map by connection, its own timer and its own clean-up. Three lists forgot a connection, of 14, 9 and 8 calls, and a close by the
broker skipped five that a close by the client made. Seven methods hung up, with reasons in free text. Clients were told apart in a dozen files.

| | Now |
|---|---|
| Ending | `Connections::close(id, Reason)`. The reason chooses close, reset or drain. Each of the 22 reasons is a label of `shoal_client_connections_closed_total`. |
| Forgetting | State in `Connection` is dropped with it. `Api::forget_ended` is the one list of the parts that also index connections otherwise. |
| Clients | `ClientProfile` has private flags, and a method for each behaviour. Only the fingerprint by which a coordinator finds a producer's connection is made elsewhere. |
| Delayed requests | One slot in each connection, one queue of timers and one bound on memory. It holds requests that await a probe, a look-up, a line of the audit log or a time. |

## Choices

- **A slot, not a map.** Only writes pipeline, so a connection has one other request at most. `delay` asserts that.
- **The bound counts only what can be refused instead,** which today is the wait for the audit log. Counting look-ups too would let one user's searches fail another's deletions.
- **Several behaviours have the same answer today,** such as the six that mean librdkafka. They stay apart, so that a release which mends one changes one line.
- **Rare state is in a box of its own,** since each write prefetches the whole `Connection`.

## What is not in the table

Writes and fetches keep their own, as do the requests that wait for a coordinator, the controller or a login. Their parts index them by other keys.
The requests that wait for a mirror (`groups/arrivals.rs`, `groups/past_ends.rs`) would fit, but were being rewritten meanwhile. So `Api::deadline` still merges about a dozen deadlines.
What the scheduler closes, for a malformed request or to make room, counts as `gone`, like a close by the client.

## How it was checked

Of 240 seeds, 230 kept their fingerprints. The guess was that the other ten came from the new order of timers within a poll. It was wrong: a closed connection's timer no longer
wakes the broker for an empty turn. With those timers left in the queue, all ten had their old fingerprints again.

Two more things differ, and no seed showed either. A close by the broker now drops a commit that waits for a log's end, as a close by the client always did. And a second
acknowledged probe replaces the first one's timer, which could end it early.

[The cut's entry](data-plane-cut.md) has the measurements.

# Tests that the cut of the data plane has changed

No assertion has changed, and no test was deleted.

| Test | Change | Why |
|---|---|---|
| `crates/api/tests/api/limits.rs`, `fetch.rs` | They ask `Broker::deadline`, the earlier of both sides' deadlines, in place of `Api::deadline` | Look-ups and parked writes now wait on the partitions' side. |
| The other tests of `api` | They pass the handle, hang up through the cluster, and name `Waiter::NOBODY` | Signatures have changed. |
| The simulator's sockets | A dismissed connection is shut and drained, and a reset loses what is on its way. The broker may end a dismissed connection, whose wait for a turn is no longer checked. | It takes [the server's turn](../data-plane-cut.md). Before, it closed such a connection at once. |
| About 25 planted bugs | Their paths and lines | The code has moved. Each still makes the same mistake. |

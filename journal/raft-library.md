# The Raft library

The simulator must run the real consensus code from a seed, and voters need rules that no library has (see
[forgetful-voters.md](forgetful-voters.md)). From reading: openraft 0.9 has no pre-vote, and 0.10 keeps its pure engine
private behind async tasks. raft-rs 0.7 is old but has no I/O, and runs TiKV. We tried only raft-rs.

We drive its `Raft` type directly. It keeps terms and votes, compares and repairs logs, and paces appends.

| Trap | What we do |
|---|---|
| Election timeouts come from the thread's generator | We never tick it. Timers, the leader's lease and check-quorum are ours. |
| `RawNode` hands out an entry only once it is on the local disk | We read the commit index, so a voter with a hung disk still applies. |
| Its protobuf parser can overflow the stack | Messages are our own enum; the parser never sees a peer's bytes. |
| It panics on a commit index beyond the log, or on impossible terms | Such messages are dropped first. |
| It believes a follower never forgets | Progress is reset for each new incarnation. |
| Snapshots and learners are a second way to catch up | Unused. A voter far behind pulls like any broker. |
| Its build runs `protoc` | It bundles one, and built with none on the path (Linux x86-64). It bundles none for Apple silicon. |

## Failover

A timeout of a second would be most of a producer's wait, so evidence from the failure detector starts the election. All
survivors then want to stand within milliseconds of each other. Staggering them by 3 ms was not enough, since evidence
arrives less evenly than that: with the stagger alone, the test that demands one term and under 100 ms fails. So a voter
also answers a worse candidate's pre-vote by standing itself, and makes way for a better one. That rule lapses after a
second, because the best voter may be one that cannot win. A candidate asks for votes while its own vote is syncing, which
leaves two syncs in a row: the votes, and the new leader's first entry.

Simulated, with messages of 0.5 to 1.5 ms and syncs of 2 to 6 ms:

| Until | Runs | Median | Worst |
|---|---|---|---|
| a successor can propose; evidence spread over 10 ms, mostly two voters dead | 1,000 | 25 ms | 37 ms |
| the same on silence alone | 100 | 1.008 s | 1.013 s |
| all nine brokers are registered after a blackout, from the last start | 300 | 107 ms | 212 ms |

That test passed by luck. One more write at founding shifted its random numbers, and a seed failed: two voters had stood within a
message's time of each other, both had passed their pre-votes, and the four survivors split two against two. The next ballot comes 150 ms
later. So in a hurry a voter now grants one candidate's pre-vote at a time. In 20,000 runs each:

| A pre-vote that comes just after another candidate's is | Split votes | Mean | p99 |
|---|--:|--:|--:|
| Granted, as before | 15 | 25.3 ms | 35 ms |
| Ignored for 4 ms | 0 | 30.6 ms | 52 ms |
| Put off until 4 ms have passed (chosen) | 0 | 26.1 ms | 35 ms |

The times leave out the split votes. Our first guess was that a second report of the leader's death ended the making of way. It did, and
no longer does, but mending only that left 15 splits. Where a round trip takes over 4 ms, votes can still split.

## Bad bytes

Changing one byte in a tenth of all messages panicked in 4 of 6 batches of 1,000 seeds. The one we traced was not Raft:
imbl reserves room for as many entries as a map in a snapshot claims to have (one run asked for 103 TB). Maps are now
read through `BTreeMap`, and the same 6,000 seeds pass.

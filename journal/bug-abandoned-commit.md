# abandoned-commit

**Status:** partly fixed. **Kind:** B.

**What is left:** A commit of offsets that the network delivers after its client has given it up can still undo a later one in two ways. It may raise an offset that the client has since rewound, so that a consumer which starts just then skips what it was to read again. That needs a client that is no member of its group and rewound to no less than its last commit, or a coordinator that has read its log again since. Or its connection reaches the broker as late as the commit, from a client that commits without waiting for any answer first. `late_commits::an_outsiders_late_commit_undoes_no_rewind_that_stays_above_the_last_commit` is expected to fail.

**Found by:** the storm. An independent check of the first fix found what that left.

**How it showed.** In the storm's seed 810301, at `7c0a39f4` on three brokers, a group's committed offsets went back in six partitions, in one of them from 7,201 to 7,167. The next commit mended it within a second.

**The cause is inferred,** from the record and not from packets. The consumer began to commit 7,167 just after broker 3 had been unplugged. It gave that up, committed it at broker 1, and went on. Broker 3 came back and became the coordinator,
and 13.5 s after the first try it answered with 7,167, which is about when TCP sends a segment again for the sixth time. A closed connection cancelled writes and [admin requests](bug-abandoned-request.md), but no commit.

The case `abandoned-commit` has just those ingredients: a firewall holds the commit back until the coordinator has moved away and returned. On `d6bdc8e` the offset goes back from 30 to 20.

**The first fix.** The scheduler drops a commit whose client has hung up, with whatever follows it (`operators::so_is_a_commit_of_offsets`). That did not cover a commit that arrives ahead of its close, as in the case.
Nor did it see a close while a socket thread had the socket. A commit now waits for its socket to come back (`hang_ups::a_commit_goes_in_only_once_its_socket_is_back_…`).

**The second fix** (`groups/src/late_commits.rs`). Commits bear no sequence number, but a broker knows in which order its connections were opened. So each offset has a fence against the client that last committed it, which is a member, or else all outsiders of one client id.

- A connection that was open when the last commit came over another may not lower the offset.
- A connection that is older than that of a member's last commit, or of an outsider's last rewind, may not change it at all.
- A new coordinator does not know who committed, or where. No connection from before its election may lower an offset. If it has been the coordinator before, no connection of that time may change an offset that has been committed since.

The answer is NOT_COORDINATOR, and the connection is then closed. Nobody is refused for good, even behind a proxy with a pool of connections: each refusal ends an old connection, and no fence holds against one that was opened after it.

**The tests.** `api/tests/api/groups/late_commits.rs` has each rule, and what must still be taken. The seeds' committers now leave commits behind that arrive up to 15 s late. Their check no longer excuses an offset that goes back
to an unanswered commit, unless that was the first request of its connection. `operators::so_is_a_commit_that_arrives_ahead_of_its_close` was rewritten. It had asked for a commit to be dropped whose client still waited and had committed nothing else, which no broker can tell from any other.

**The cost.**

- A client that closes before the answer may lose that commit. So may one that closes only its own half. It never got an answer to a commit, but the commit used to take effect.
- A client that keeps a connection while its coordinator moves away and back, or that rewinds first thing after a move, is refused once and must connect again. Whatever else it had under way on that connection fails too.
- Outsiders of one client id that commit different positions of the same partition in turn are refused at each step back, and succeed at the next try.
- An offset takes 40 bytes more memory, which the limits on groups do not count.

**What was not done.** Refusing every connection that was open at the last commit, whichever way it goes, would close the first gap. But it would refuse a pool of connections at every other commit, and close a connection
of each client that has one to every broker whenever a coordinator moves. Both happen in a cluster that is well. The second gap cannot be closed at the broker: such a commit is the same, byte for byte, as a rewind over a new connection.

# abandoned-commit

**Status:** partly fixed. **Kind:** B.

**Feature:** consuming. **Title:** A commit that a proxy has held undoes a later one.

**What is left:** A commit of offsets that a client outside the group has given up can undo a later one, if a proxy holds it and does not pass the close on. A consumer that starts just then reads records again, or skips some. Java, and librdkafka with its own `client.id`, are safe from their own.

**Met:** in rare faults.

**Test:** `nor_under_the_default_client_id_of_librdkafka`.

**On Kafka:** In `commit-is-held-at-a-proxy` 30 becomes 20 there too.

**Two histories:** A client commits after another commit, and waits. Or it committed before and gave up, but the proxy's socket still acknowledges. The broker gets the same packets in both, and must obey in the first.

**Found by:** the storm. An independent check of the first fix found what that left.

**What is fixed.** A commit whose socket has been closed undoes no later one, whether or not the close ever arrives: [it is fenced, and its client is probed](../late-requests.md). `late_commits.rs` and the cases of `late_resets.py` and `late_requests.py` show it.
Over an open socket, a commit is dropped if its admin client [was out of reach](timed-out-commit-of-librdkafka-undoes-a-later-one.md) meanwhile.

## The bug, and the fixes before that

**How it showed.** In the storm's seed 810301, at `7c0a39f4` on three brokers, a group's committed offsets went back in six partitions, in one of them from 7,201 to 7,167. The next commit mended it within a second.

**The cause is inferred,** from the record and not from packets. The consumer began to commit 7,167 just after broker 3 had been unplugged. It gave that up, committed it at broker 1, and went on. Broker 3 came back and became the coordinator,
and 13.5 s after the first try it answered with 7,167, which is about when TCP sends a segment again for the sixth time. A closed connection cancelled writes and [admin requests](abandoned-request.md), but no commit.

The case `abandoned-commit` has just those ingredients: a firewall holds the commit back until the coordinator has moved away and returned. On `d6bdc8e` the offset goes back from 30 to 20.

**The first fix.** The scheduler drops a commit whose client has hung up, with whatever follows it (`operators::so_is_a_commit_of_offsets`). That did not cover a commit that arrives ahead of its close, as in the case.
Nor did it see a close while a socket thread had the socket. A commit now waits for its socket to come back (`hang_ups::a_commit_goes_in_only_once_its_socket_is_back_…`).

**The second fix** (`groups/src/late_commits.rs`). Commits bear no sequence number, but a broker knows in which order its connections were opened. So each offset has a fence against the client that last committed it, which is a member, or else all outsiders of one client id. It doubts these commits:

- One that lowers the offset, over a connection that was open when the last commit came over another.
- One that changes it at all, over a connection that is older than that of a member's last commit, or of an outsider's last rewind.
- One that changes it at all, if its client has opened a connection since an earlier commit and committed over that. This ends once the older connection has waited, so a pool that grows pays once.
  The rule came later, and `an_outsiders_late_commit_undoes_no_rewind_that_stays_above_the_last_commit` was expected to fail until then.
  An independent check found that it missed a tool whose reset followed somebody else's commit. The case `late-reset-after-anothers-commit` failed in 3 runs of 3 until that was mended.
  Another check then showed that anybody else's commit, or a deletion of the offset, ends the doubt. No repair of that was tried.
- A new coordinator does not know who committed, or where. It doubts a lower offset over any connection from before its election. If it has been the coordinator before, it doubts any change, over a connection of that time, to an offset that has been committed since.

A doubted commit waits for 500 ms. It is dropped if its client hangs up meanwhile, as one does that has given up, and is otherwise carried out.

**The attempt that failed.** At first a doubted commit got NOT_COORDINATOR, and its connection was closed. That needed no close to arrive. But an independent check of the fix found that stock clients met it in plain use, since most programs keep their library's client id,
and many keep a connection to every broker. librdkafka's admin client and kafka-go handed the error to the application, and sarama silently stored nothing. That was worse than the bug. The cases `reset-refused-in-a-well-cluster` and `reset-refused-after-a-restart` guard against it.

**The tests.** `api/tests/api/groups/late_commits.rs` has each rule, and what must be taken at once. The cases `abandoned-commit` and `commit-arrives-late` fail on `d6bdc8e`. The seeds' committers now leave commits behind that arrive up to 15 s late, but their check still
excuses an offset that goes back to an unanswered commit. `operators::so_is_a_commit_that_arrives_ahead_of_its_close` was rewritten. It had asked for a commit to be dropped whose client still waited and had committed nothing else, which no broker can tell from any other.

**The cost.**

- A client that closes before the answer may lose that commit. So may one that closes only its own half. It never got an answer to a commit, but the commit used to take effect.
- An innocent commit that is doubted takes 500 ms longer, and so does what follows it on its connection. That befalls a client once when its coordinator has moved away and back, when its pool of connections has grown, or when it rewinds first thing after a move.
  Outsiders of one client id that commit different positions of the same partition in turn wait each time.
- The wait can itself put a commit behind one that was sent later over another connection, while both were unanswered. An independent check saw that once, with raw requests. It also saw a close go unnoticed behind 300 KB of requests.
- An offset takes 48 bytes more memory, which the limits on groups do not count.

This was filed as a limit. An independent check of 0.3.0 showed that it can be fixed or narrowed, at the price of a wait, an error or a new format.

**The third fix.** A doubted commit is hung up on if a newer connection of the same address and client id has committed since. That is done for Java, which asks again, and for librdkafka under a client id of its own.
`commit-is-held-at-a-proxy` failed before, and `a_commit_that_a_proxy_has_held_undoes_none_that_its_client_has_made_over_a_newer_connection` has both. Two admin clients of librdkafka that share such a name, and change the same offsets in turn, now each see an error. For the other clients the attempt above stands.

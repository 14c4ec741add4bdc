# abandoned-commit

**Status:** partly fixed. **Kind:** B.

**What is left:** A commit of offsets that its client has given up is still carried out if the network delivers it late, ahead of the connection's close. It can then undo a later commit of that client, until the next. No record is lost, but a consumer that starts just then reads some again. `operators::so_is_a_commit_that_arrives_ahead_of_its_close` is expected to fail.

**Found by:** the storm.

**How it showed.** In the storm's seed 810301, at `7c0a39f4` on three brokers, a group's committed offsets went back in six partitions, in one of them from 7,201 to 7,167. The next commit mended it within a second.

**The cause is inferred,** from the record and not from packets. The consumer began to commit 7,167 just after broker 3 had been unplugged. It gave that up, committed it at broker 1, and went on. Broker 3 came back and became the coordinator,
and 13.5 s after the first try it answered with 7,167, which is about when TCP sends a segment again for the sixth time. A closed connection cancelled writes and [admin requests](bug-abandoned-request.md), but no commit.

**The fix.** The scheduler drops a commit whose client has hung up, with whatever follows it. `operators::so_is_a_commit_of_offsets` was seen to fail without that. The storm was not run again, and its fault may well be of the kind that is left.
No independent check has tried to break this fix.

**The cost.** A client that sends a commit and closes without waiting for the answer may lose that commit.

**What could still be tried.** While the connection looks open, a late commit differs in nothing from one that rewinds on purpose. But a coordinator could refuse a member's commit on an older connection than that of its last one. That was not built.

# follower-strands-a-consumer-of-uploaded-records

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of 0.3.0.

**How it showed.** Consumers of franz-go and KafkaJS that named their rack got no more records, and no error, once their follower would not serve them.

**The cause.** A follower's only refusal was NOT_LEADER_OR_FOLLOWER. These clients then ask for metadata, find the same leader and epoch, and keep their preferred replica.

**The fix.** `Cursor::way_back` turns every such refusal, whatever its reason, into an answer with no error, no end, and the leader as the preferred replica. It does so for a fetch that names a rack,
and has the current epoch or none, even when reads from followers are off. It replaces the special case of [follower-that-leads-strands-consumers](follower-that-leads-strands-consumers.md).
The leader already keeps a consumer that comes back with nothing.

**The tests.** `racks::` in the tests of `api`, and the cases `follower-strands-a-consumer-of-uploaded-records`, `follower-strands-an-overtaken-consumer`, `turning-follower-reads-off-strands-consumers`, `cut-off-follower-keeps-its-consumers`,
`tiering-strands-franz-go`, `retention-strands-franz-go`, `slow-follower-strands-franz-go` and `dropped-follower-strands-franz-go`. The simulator's consumer now keeps its preferred replica as franz-go does.
Four expectations of `racks::` demanded the very error that strands. They now demand the way to the leader.

**Not covered.** A broker that knows of no other leader can only give the error. That is so of a leader that is cut off. By reading, KafkaJS may stay with one to which it was sent back, for up to five minutes. That was not run.

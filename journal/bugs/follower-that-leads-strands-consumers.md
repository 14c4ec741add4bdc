# follower-that-leads-strands-consumers

**Status:** fixed. **Kind:** B.

**Found by:** an independent check, in the audit (seed 510004).

**How it showed.** The consumer that names its rack got nothing from one partition for the last 128 s of a run. In the case, one restart of a broker leaves 31 of 576 pairs of consumer and partition silent. Without the rack none is.

**The cause** is a race in the client, which its own log shows:

1. The follower has become the leader, and answers FENCED_LEADER_EPOCH, with itself as the hint of the current leader.
2. The client begins to move the partition back to the leader that it knew.
3. Within a millisecond it reads the hint. The partition has not yet left that broker, so it takes it for being in the right place, and the move ends at the old leader.
4. The old leader answers NOT_LEADER_OR_FOLLOWER. The client takes it for a preferred replica, and no metadata moves it.

librdkafka's [pull request 5593](https://github.com/confluentinc/librdkafka/pull/5593) describes steps 3 and 4.

**The fix.** A broker that does not lead, and is not in the consumer's rack, answers a fetch that carries the current epoch with no error and the leader as the preferred replica.
The client follows that, whatever it believes of metadata. Leaving out the hint of step 1 would have avoided this one race, but healed no client that had got there in another way.

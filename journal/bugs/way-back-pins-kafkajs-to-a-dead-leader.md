# way-back-pins-kafkajs-to-a-dead-leader

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of the fixes after 0.3.0.

**How it showed.** KafkaJS named a rack and read from the leader. The leader moved, and the new one was killed. It then got no record and no error. No release had this.

**The cause.** The fix of [stranded consumers](follower-strands-a-consumer-of-uploaded-records.md) told every fetch without a leader epoch to prefer the leader. KafkaJS keeps a preference for five minutes, even for a dead broker.

**The fix.** Such a fetch is refused first. Only if its connection asks again under the same leader, and so has found no news in the metadata, is it told to prefer the leader. A broker that is cut off says so at once: with a refusal first, `cut-off-follower-keeps-its-consumers` failed.

**The tests.** The case of this name, and `racks::a_consumer_that_returns_after_a_refusal_is_sent_to_the_leader`.

**The cost.** A consumer of KafkaJS that leaves a follower joins its group once more.

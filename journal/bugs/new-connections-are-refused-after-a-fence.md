# new-connections-are-refused-after-a-fence

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of the work on 0.6.0.

**How it shows.** A broker dies that has no replica of the partition. Its leader then answers such a reader with NOT_LEADER_OR_FOLLOWER for 15 s. That breaks P59, and 0.5.0 serves it. No stock client is known to read so.
But `lab/storm/pairs` does, so it now fails: with seed 92 in its second round, as "survivors do not serve". With a fetch session in its reads, it holds.

**The cause.** `Rejoins::take` (`api/src/data/fetch/rejoins.rs`) counts a new connection as one that has paused since the round began. In 0.5.0 only a fetch with KafkaJS's default isolation or size was taken for KafkaJS's. `is_fetch_of_kafkajs` no longer asks for either.

**The fix.** KafkaJS keeps a connection on which it was refused. So once such a connection has closed, new ones with its address and client id are spared for the rest of the round.
To refuse each such name only once, as the finder suggested, would pass over the second consumer on a machine, since all are called `kafkajs` by default.

**The tests.** `each_consumer_of_one_name_is_refused_once_unless_it_then_connects_anew`, which failed without the fix, and the case of this name.

**The cost.** Such a reader is still refused once after each fence. No release had this bug.

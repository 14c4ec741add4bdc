# new-connections-are-refused-after-a-fence

**Status:** open, no time. **Kind:** E.

**Feature:** consuming. **Title:** A reader that connects anew for each fetch can be refused for 15 s after any broker's death.

**What is left:** For 15 s after a broker is fenced, leaders refuse each connection's first Fetch of version 11, if it has no handshake, session or leader epoch. A client that connects anew for each fetch reads nothing meanwhile. Keep the connection, or ask for the versions first.

**Met:** in one fault.

**Test:** `new-connections-are-refused-after-a-fence`.

**Found by:** an independent check of the work on 0.6.0.

**How it shows.** A broker dies that has no replica of the partition. Its leader then answers such a reader with NOT_LEADER_OR_FOLLOWER for 15 s. That breaks P59, and 0.5.0 serves it. No stock client is known to read so.
But `lab/storm/pairs` does, so it now fails: with seed 92 in its second round, as "survivors do not serve". With a fetch session in its reads, it holds.

**The cause.** `Rejoins::take` (`api/src/data/fetch/rejoins.rs`) counts a new connection as one that has paused since the round began. In 0.5.0 only a fetch with KafkaJS's default isolation or size was taken for KafkaJS's. `is_fetch_of_kafkajs` no longer asks for either.

**A fix to try.** Refuse each client once in a round, by its address and client id, and not each connection.

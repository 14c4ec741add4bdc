# follower-strands-a-consumer-of-uploaded-records

**Status:** open, no time. **Kind:** C.

**What is left:** If a follower stops serving a consumer that names its rack, franz-go, KafkaJS and older Java get nothing for up to 30 minutes.

**Met:** in one fault.

**Test:** `follower-strands-a-consumer-of-uploaded-records`, `follower-strands-an-overtaken-consumer`, `turning-follower-reads-off-strands-consumers`, `cut-off-follower-keeps-its-consumers`, `tiering-strands-franz-go`, `retention-strands-franz-go`, `slow-follower-strands-franz-go`, `dropped-follower-strands-franz-go`.

**Found by:** an independent check of 0.3.0.

- `follower-strands-a-consumer-of-uploaded-records`: Consumers read in their rack and fall behind. The records that they would fetch next move to the object store. Nothing is deleted, so they must read to the end. On 0.3.0 it says: "franz-go and KafkaJS did not get offset 9999 within 60 s; KafkaJS joined its group 9676 times"
- `follower-strands-an-overtaken-consumer`: Consumers read in their rack and fall behind. The records that they would fetch next are deleted. They must go on with what is left, as their reset policy says. On 0.3.0 it says: "franz-go and KafkaJS did not get offset 9999 within 60 s; KafkaJS joined its group 10300 times"
- `turning-follower-reads-off-strands-consumers`: Consumers read in their rack, and an operator sets `follower.fetching.enable=false`. They must go on at the leader. On 0.3.0 it says: "franz-go and KafkaJS did not get offset 2 within 60 s; KafkaJS joined its group 10367 times"
- `cut-off-follower-keeps-its-consumers`: The follower that consumers read from is cut off from the other brokers. They must go on at the leader. On 0.3.0 it says: "KafkaJS did not get offset 2 within 60 s; KafkaJS joined its group 2 times"
- `tiering-strands-franz-go`: A consumer of franz-go names its rack, and is busy until its next records are only in the object store. It must read on. On 0.3.0 it says: "a minute after it began to poll again, the consumer is at offset 120 of 350"
- `retention-strands-franz-go`: A consumer of franz-go names its rack, and is busy until its next records have expired. It must get the later ones. On 0.3.0 it says: "a minute after it began to poll again, the consumer is at offset 120 of 350"
- `slow-follower-strands-franz-go`: A consumer of franz-go names its rack. Its follower's syncs begin to take 0.7 s. It must get the next records. On 0.3.0 it says: "a minute after its follower's disk became slow, the consumer is at offset 100 of 650"
- `dropped-follower-strands-franz-go`: A consumer of franz-go names its rack. Its follower loses the link to the leader. It must leave that follower. On 0.3.0 it says: "a minute after its follower lost the leader, the consumer is at offset 100 of 150"

**The cause.** A follower has only one way to send a consumer back, which is NOT_LEADER_OR_FOLLOWER (`Cursor::examine_as_follower` and `Cursor::try_gather` in `api/src/data/fetch/cursor.rs`, after `Replicas::read_as_follower`).
These clients then ask for metadata, find the same leader and epoch, and keep their preferred replica. Kafka's follower says OFFSET_OUT_OF_RANGE for a deleted offset, on which they move or reset.
With the setting off, `Racks::locate` gives `Whereabouts::Unknown`, which ends in the same error.
In the fourth case KafkaJS joins only once more. By reading, it then meets the closed connections of find 3.

**A fix.** Answer with no error, no end, and the leader as the preferred replica. `try_gather` does that already for a broker outside the consumer's rack.
Do it for every fetch that names a rack, whatever the setting, and also without a leader epoch, since KafkaJS sends none. Java follows such an answer only if it has no error.
Check that the leader does not send the consumer straight back while its local start is lower than the follower's.

**The same mistake,** by reading: retention that passes a consumer, a seek back into the tier or past the end, and a follower that is out of sync, slow, full or yet to compact.
Shoal serves from followers by default and Kafka does not, so a consumer that has always set its rack meets this on moving.
KafkaJS also stands still when a reassignment removes its follower, but it does so on Kafka too.

No fix has been tried.

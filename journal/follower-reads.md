# Consumers read in their own rack

## The problem

With three zones, two thirds of what consumers read crossed a zone's border, which clouds charge for. KIP-392 lets a leader name a follower. A follower knows less than its leader, and must still keep every promise.

## The rules, and why

| Rule | Otherwise |
|---|---|
| A follower passes [the same barrier](read-barrier.md), and waits for every change that a peer names. | A floor or a drop changes no epoch, and it would serve deleted records. |
| It serves only what it has been told is committed. | A record that two disks hold can still be cut. |
| It tells an end only if it holds nothing beyond. | librdkafka would report the end of a partition before an acknowledged record. Past the barrier a follower holds all of those, so this needs no word from the leader. |
| It never says OFFSET_OUT_OF_RANGE, nor a start above 0. | Only a leader knows that a start is settled. |
| It tells its leader that it has readers, who then sends each commit at once, unsynced. | A high watermark that waits for the next batch or review would delay readers. Followers without readers cost nothing. |
| With readers it pings its leader twice a second, and refuses after 2.8 s of silence. | One that is cut off looks to its consumers like a quiet partition. |
| A consumer that comes back no further stays with the leader for twenty times its absence. | One that cannot reach the follower would be sent there for ever. Records cannot go with the redirection, since librdkafka drops them, as we recall its source. |

The leader could have marked a follower when it sent a consumer there. But consumers outlast sessions, so the follower says it.

## What it costs

With zones 2 ms apart, 1,000 records a second and 30 partitions, 99.95% of Java's bytes and 99.97% of librdkafka's stayed in the rack. From a write's start to its reader, the p99 went from 9.1 to 9.2 ms, and from 7.9 to 7.3.
That is one run on a quiet 32-core machine, in which the run without a rack came first. We had expected 1 ms more. The barrier begins when the fetch arrives, and has usually passed before the record comes.

## A client that does not leave

The first test with kcat failed. Its librdkafka 2.0.2 keeps its preferred replica for as long as the leader is the same, even if that replica has left the metadata, and got nothing for the two minutes that the test waited.
A dead broker can tell it nothing, and the others could only lie about the leader, or move it. So the documents warn of it. The test of a dead follower uses librdkafka 2.16, and kcat's has the follower return.

## When the follower fails

Seconds that a record waited at most, in two runs of the row `rack-fails`. The consumers read nothing at any other broker.

| The follower | Java | librdkafka 2.16 |
|---|--:|--:|
| stops | 0.1, 0.1 | 0.1, 0.1 |
| is killed | 0.04, 0.05 | 0.5, 0.5 |
| is cut off from the brokers | 3.3, 3.3 | 3.3, 3.3 |
| loses power | 3.0, 3.0 | 4.0, **61** |

The 61 s fit librdkafka's own time-out. We had expected Java to wait out its 30 s, and did not trace why it does not.

## The tests

Half of the seeds' consumers name a rack, and now and then go to any broker at all. 300 seeds had 19,744 fetches that a follower served. `scripts/follower_reads.rs` has a story for each rule, and the audit asks every follower for the newest acknowledged record.

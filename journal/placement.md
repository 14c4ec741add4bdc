# Placement: copysets that grow out of a greedy choice

**The problem.** A new partition needs one copy a rack, even load, and few peers a broker: few peers make full replication
batches and few fatal triples. But too few make one peer inherit all of a dead broker's leaderships. The aim is about 20.

**Not tried.** A fixed table of copysets (a Latin square over cells of ten brokers a rack) would give the ideal 1,000 sets at
300 brokers. By reasoning alone: it must be stored or it shifts whenever a broker joins, and it needs a rule for each uneven
rack and each replication factor.

**Chosen.** Leaders are dealt round. Each follower is the best by: an unused rack, a serving broker, no new pair of brokers
that both have 20 peers already, least load. All of it is counted from the image, so there is nothing to keep.

Large clusters have since been divided into [cells](cells.md).

## What "least load" should mean

300 brokers in three racks, 40 topics of 1,000 partitions. "Inherits" is the most of a dead broker's 133 leaderships that
one peer gets, over 60 brokers killed in turn; 7 is the floor with 20 peers.

| Load of a candidate | Copysets | Peers | Copies | Inherits |
|---|--:|--:|--:|--:|
| Its copies, in the topic and overall | 900 | 10–15 | 400 | 29 |
| The same, plus the partitions it shares with the group | 3,236 | 20–22 | 397–408 | 20 |
| **The same, plus the times it already follows this leader** | 3,358 | 20–24 | 397–403 | 9 |
| That, with no bound on peers | 38,825 | 200 | 399–401 | 3 |

- Load alone falls into step with the dealing: with one topic of 40,000 it made 300 copysets, and one peer inherited 68.
- Counting shared partitions gave every broker its 20 peers and still spread failover badly. The guess was that the third
  copy, which must be a peer of both others, was too forced. Trying four second copies for each partition made placing four
  times slower and did not help (one broker's heir got 18, against 17). Weighting the count by 3 or 8 did not either.
- The fault was that sharing is symmetric and failover is not: a pair can share its due while one of them always leads.
  Counting by direction fixed it.
- Choosing each leader together with its followers left gaps of three copies on 24 brokers, enough to set off rebalancing.
  Now a topic's leaders are dealt first. A property test holds that fresh topics on even racks cause no move at all.

## Where a topic begins

Dealing evens out counts, but it fell into step with the topics. With 400 topics of 100 partitions on 300 brokers, every third topic had the
same leaders in the same order, so partition 7 of all topics was led by three brokers. Topics that share their keys, such as a truck's
number, are busiest in the same partition. At full size one broker then served 19,104 requests a second where its share was 5,367, and
balancing moved 2,591 leaders in a minute with nothing wrong.

A new topic's leaders are now dealt as before and then rotated, so that partition 0 goes to the one of them that begins the fewest topics. The
order is kept, so every other partition's number is spread as evenly. Kafka draws the start at random, which would leave the busiest broker
with several times the mean of such partitions where topics are about as many as brokers. A test holds the spread. It has not been run at full size.

## Cost and limits

One topic of 40,000 is placed in 55 ms. A topic of 1,000 takes up to 9 ms, mostly to count the 40,000 that exist, and 79 ms
at 1,000 brokers and 200,000 partitions (release build, busy machine; `crates/controller/tests/decisions/scale.rs`).

There are 3.4 times the ideal number of copysets. Within a topic, brokers differ by at most one leader but by up to five
copies. Placement counts copies; [balancing](balancing.md) looks at traffic afterwards. A rack that is down still gets its copy, out of sync, so that a
topic made during an outage needs no repair after it.

# A broker that has just lost a shard lists it for Java

## The problem

A stock client adds up every broker's list of groups or transactions. When a shard moves, its new leader may answer before it has the shard, and the old one after. Release 0.3.0 [listed 66 of 200 groups](bugs/stock-list-misses-groups-in-a-clean-restart.md) so.
Release 0.4.0 refused with NOT_COORDINATOR for 2 s, and [Java failed about half of its lists](bugs/lists-fail-in-a-clean-restart.md) in a rolling restart. Kafka gave one short list of each kind, and no error.

The answers of several brokers cannot be of one instant. So around a move the sum has a gap or an overlap, or the client gets an error.

## The options

All but the last lost on reasoning.

| Option | Outcome |
|---|---|
| An error that Java retries, or a closed connection | It asks only that broker again and keeps the other answers, so the list is short. |
| The old leader answers from its last state | It may show a transaction as open that has ended since. A restarted broker has no such state. |
| Every broker holds each answer, and adds the shards that it gains meanwhile | Every list is slower for good, and it is whole only if the client asks all brokers within that time. |
| Announce a move 2 s ahead, and have the new leader refuse meanwhile | Every clean stop takes 2 s longer, and a crash is not covered. |
| **The old leader fetches the shard's list from the new one** | Chosen. Every entry is current, and a cluster that is well pays nothing. |

## The rules

- For 2 s after it has lost a shard, a broker's list also covers that shard. After a start that goes for every shard of which it has a replica.
- If it cannot list one, or any shard has no leader, it answers COORDINATOR_LOAD_IN_PROGRESS. The connection is then owed those shards until it gets a list, however long that takes.
- Every stock client's list first waits for a read index, and is refused while the coordinator has yet to take up a shard that its broker leads.
- Only Java is served so. Other clients hand NOT_COORDINATOR to the application or ask all brokers again, and librdkafka would show a group twice.
- The two messages are new, so below cluster version 12 Java still gets the error.

## A wrong guess

We took the old leader's answer for the only gap. But one list of about 4,000 was still short, as were two of 2,800 on 0.4.0. By our reading, its client had learnt from one broker that another had stopped, and the third had not yet heard that it led that one's shards. The read index closes that.

## What it costs

A list takes a round trip to the controller. For those 2 s a transaction can be listed twice, under its old and its new coordinator. Java merges groups by their ids. A client that takes over 2 s to ask all brokers can still get a short list.

Java 4.4 fails a list of transactions with an IllegalArgumentException if a broker that it means to ask is missing from its own cache of metadata (`AllBrokersStrategy.validateLookupKeys`). A lister that never paused met that once or twice in each restart, and once on Kafka. In that run Kafka also gave 25 short lists among 8,700.

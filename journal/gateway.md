# KafkaJS is shown one broker, which passes its requests on

## The problem

A retry of KafkaJS's `send()` [leaves out every broker that has answered](bugs/kafkajs-skips-records.md). Two releases [guessed when a send was split](split-sends.md), and failed it. The guess missed thin splits, transactions and time-outs,
and on crowded cores even its own cases lost up to 43 confirmed records. A send that goes to one broker cannot be torn, and [in a proxy](faults-of-clients.md#designs-that-lost) that had lost nothing.

## The design

The code is in `api/src/gateway`, and works from cluster version 13.

- **Metadata in version 6** names one *gateway* as every partition's leader, unless the connection has greeted as KafkaJS does not. It is one of all the listed brokers, by a hash of the client's id.
- **Any broker passes on** Produce, Fetch, ListOffsets and DeleteRecords in the versions of KafkaJS and of Kafka 2.0. The gateway is also told who was shown it, and serves such a client in any older version.
- **A tunnel** stands for one client's connection at one leader. There it is a connection like any other, with the client's user and address, so the same handlers judge it.
- **A leader that cannot take a write ends the tunnel** and says how many requests it began. The gateway sends the rest to whoever leads by then, in order. A batch whose fate is unknown is repeated only if it has a sequence.
- **A fetch** goes to all its leaders. When one has records, the others are told to answer at once.
- **Bounds.** A write stays unanswered at the gateway, so the scheduler's limits hold it. Each leader gets 4 MiB at a time from a gateway, and takes 64 MiB from all. A write is answered within 4.5 s, unless its leader [holds it back for a follower](bugs/kafkajs-passes-the-admission-of-writes.md).

## Options that lost, on reading

| Option | Why |
|---|---|
| Show only producers a gateway | A consumer's first Metadata request is the same, and each later one goes to a broker picked by chance. |
| Send consumers on with `preferred_read_replica` | KafkaJS [keeps a dead one for five minutes](bugs/killed-follower-strands-kafkajs.md). |
| Each broker names itself | Every client would stay at its first seed. |
| A TCP connection for each tunnel | It would have the scheduler and flow control for nothing, but needs a new kind of connection in the server and the simulator. It is the next step if the links prove too narrow. |
| Pass a write on as Kafka's bytes | The leader would decompress it on its data thread. The gateway sends what its check has found instead. |
| Charge the producer's quota at the leader | A tenant's held writes would fill the window that all share. |

## A gateway that stays

At first the gateway was one of the true leaders of the client's topics, so that a topic with one leader cost no hop. That was a wrong guess: it changed with every move of leaders and every new topic, while the old one served on.
A consumer then [fetched the same offsets from both](bugs/two-gateways-deliver-a-record-twice.md), and got 31 of 492 records twice, and [a call could straddle both](bugs/send-to-two-topics-straddles-two-gateways.md). Chosen among all brokers, it passes both cases.

That first broke `kafkajs-is-shut-out-without-a-controller`: without a controller nobody is fenced, and the choice fell on a silent broker. A broker that has lost peers in that state now names only one that it hears.
It also showed that several cases struck at broker 1 while their client's gateway was broker 3. They now choose their client id. Two that are expected to fail needed a change of gateway, and get that from a broker's return, where they had moved a leader.

| Option that lost, on reading | Why |
|---|---|
| A former gateway answers a waiting fetch without records | It misses a slow consumer. The new gateway's fetcher polls while the old one's batch is worked on, and its last answer repeats that batch's end. |
| A former gateway refuses, or hangs up | KafkaJS rebalances its group, or stops all its fetchers twice. |
| A choice among preferred leaders, or among replicas | Reassignments and new topics would still change it. With several leaders most records pay the hop anyway. |
| One made-up broker id for whichever broker is the gateway | KafkaJS would have one fetcher, and repeat all of a send. But it keeps one object for all ids at its seed's address, and would confirm a send of which it has sent nothing. |

## Changing gateways

A gateway that is demoted, cut off from one broker, or only a stand-in, is left while it still serves. `api/src/gateway/changes.rs` makes that safe with two facts about KafkaJS.

- **A closed connection makes it end all its fetches,** since it drops that broker from its list. So a broker that passes a listed one over tells all others, and the new gateway hangs up on a consumer's first fetch. The same fetch passes when it comes again.
  An old connection is hung up on only if it has been idle for a poll, and the client has been sent elsewhere since. Twelve consumers got 40 of 792 records twice before, and none after.
- **No call begins while expired metadata is renewed.** So an answer that may change the gateway waits 1.5 s, by when the calls that have begun have their connections. A failover does not wait.

| Option that lost, on reading | Why |
|---|---|
| Leave the broker that is passed over out of the list | It may still be the client's coordinator, and the new gateway's fetcher asks once before it looks at the list. |
| Hang up on every consumer's first fetch | Each start would take up to 10 s longer. |
| Take any notice for a change | A hang-up renews the metadata, which sends the next notice, so slow namesakes would hang each other up for ever. |
| Give the gateway another rack in each answer, so that a retry leaves nothing out | KafkaJS keeps its object for the seed. |

## Wrong guesses

- We first numbered tunnels among the leader's own connections, by their opening. But the explicit protocol of transactions refuses a batch from an *older* connection, and a late write would open a *new* tunnel. A tunnel now has the age of its client's connection.
- We let a connection write directly until it first needed a tunnel. To a leader that is a new connection, which fails the transaction after an abort. Transactional writes now always take one.
- We passed on every fetch that looked like KafkaJS's, also that of a small client which meant to read from a follower. One that names a rack must now have been shown a gateway.
- We told the leaders of a transactional request's failure along with the next write. That is after the abort, and too late to free its sequences, so `work-redone-after-an-abort-is-lost` failed. They are now told at once.
- We let the gateway try for 10 s. Four of 400 seeds failed, since a write is promised an answer within 5 s.
- We let it repeat every batch with a sequence. But a leader refuses some batches of transactions in order to hear them from the client again.
- We expected the guard of split sends to go. It stays until a cluster has been raised, or the upgrade's own restarts would lose more than before.

## What it costs

- Most of KafkaJS's records cross one more link, even those of a topic with one partition. Between brokers that share no partition, or whose link is congested, the control planes carry them.
- `producer_byte_rate` counts at the gateway, so one producer gets the quota once, and not once for each leader.
- A producer without idempotence repeats its whole send if one leader dies with a part of it, and so stores more twice. It no longer fails.
- An idempotent producer has one request in flight in all, where it had one for each broker.
- All clients of one id share a gateway, since [their addresses cannot count](bugs/gateway-follows-the-clients-address.md).
- A client that cannot reach its gateway reaches no partition, unless the brokers have lost that one too.
- `admin.fetchTopicMetadata()` names the gateway as every leader. Replicas and ISRs are true.
- A client keeps the true leaders that it got before the raise for up to five minutes. If one of those dies meanwhile, its send can still be torn.

## What is left

Neither the hop nor a wide consumer has been timed, and no run on real processes had more than six brokers. A write of another client pays for two more look-ups of its connection.

[A call to several topics can straddle two gateways](bugs/send-straddles-a-gateway-that-returns.md) if it connects slowly. When an answer is lost, [records can be stored twice](bugs/concurrent-kafkajs-stores-twice.md).

# KafkaJS is shown one broker, which passes its requests on

## The problem

A retry of KafkaJS's `send()` [leaves out every broker that has answered](bugs/kafkajs-skips-records.md). Two releases [guessed when a send was split](split-sends.md), and failed it. The guess missed thin splits, transactions and time-outs,
and on crowded cores even its own cases lost up to 43 confirmed records. A send that goes to one broker cannot be torn, and [in a proxy](faults-of-clients.md#designs-that-lost) that had lost nothing.

## The design

The code is in `api/src/gateway`, and works from cluster version 13.

- **Metadata in version 6** names one *gateway* as every partition's leader, unless the connection has greeted as KafkaJS does not. It is one of the true leaders of the topics, by a hash of the client's address and id. So a topic with one leader costs no hop.
- **Any broker passes on** Produce, Fetch, ListOffsets and DeleteRecords in the versions of KafkaJS and of Kafka 2.0. The gateway is also told who was shown it, and serves such a client in any older version.
- **A tunnel** stands for one client's connection at one leader. There it is a connection like any other, with the client's user and address, so the same handlers judge it.
- **A leader that cannot take a write ends the tunnel** and says how many requests it began. The gateway sends the rest to whoever leads by then, in order. A batch whose fate is unknown is repeated only if it has a sequence.
- **A fetch** goes to all its leaders. When one has records, the others are told to answer at once.
- **Bounds.** A write stays unanswered at the gateway, so the scheduler's limits hold it. Each leader gets 4 MiB at a time from a gateway, and takes 64 MiB from all. A write is answered within 4.5 s.

## Options that lost, on reading

| Option | Why |
|---|---|
| Show only producers a gateway | A consumer's first Metadata request is the same, and each later one goes to a broker picked by chance. |
| Send consumers on with `preferred_read_replica` | KafkaJS [keeps a dead one for five minutes](bugs/killed-follower-strands-kafkajs.md). |
| Each broker names itself | Every client would stay at its first seed. |
| A gateway chosen among all brokers | It changes less often, but a topic of one partition would pay the hop too. |
| A TCP connection for each tunnel | It would have the scheduler and flow control for nothing, but needs a new kind of connection in the server and the simulator. It is the next step if the links prove too narrow. |
| Pass a write on as Kafka's bytes | The leader would decompress it on its data thread. The gateway sends what its check has found instead. |
| Charge the producer's quota at the leader | A tenant's held writes would fill the window that all share. |

## Wrong guesses

- We first numbered tunnels among the leader's own connections, by their opening. But the explicit protocol of transactions refuses a batch from an *older* connection, and a late write would open a *new* tunnel. A tunnel now has the age of its client's connection.
- We let a connection write directly until it first needed a tunnel. To a leader that is a new connection, which fails the transaction after an abort. Transactional writes now always take one.
- We passed on every fetch that looked like KafkaJS's, also that of a small client which meant to read from a follower. One that names a rack must now have been shown a gateway.
- We told the leaders of a transactional request's failure along with the next write. That is after the abort, and too late to free its sequences, so `work-redone-after-an-abort-is-lost` failed. They are now told at once.
- We let the gateway try for 10 s. Four of 400 seeds failed, since a write is promised an answer within 5 s.
- We let it repeat every batch with a sequence. But a leader refuses some batches of transactions in order to hear them from the client again.
- We expected the guard of split sends to go. It stays until a cluster has been raised, or the upgrade's own restarts would lose more than before.

## What it costs

- Most of KafkaJS's records cross one more link. Between brokers that share no partition, or whose link is congested, the control planes carry them.
- `producer_byte_rate` counts at the gateway, so one producer gets the quota once, and not once for each leader.
- A producer without idempotence repeats its whole send if one leader dies with a part of it, and so stores more twice. It no longer fails.
- An idempotent producer has one request in flight in all, where it had one for each broker.
- A client that cannot reach its gateway reaches no partition, unless the brokers have lost that one too.
- `admin.fetchTopicMetadata()` names the gateway as every leader. Replicas and ISRs are true.
- A client keeps the true leaders that it got before the raise for up to five minutes. If one of those dies meanwhile, its send can still be torn.

## What is left

Neither the hop nor a wide consumer has been timed, and no run on real processes had more than six brokers. A write of another client pays for two more look-ups of its connection.

[A call to several topics can straddle two gateways](bugs/send-to-two-topics-straddles-two-gateways.md). When an answer is lost, [records can be stored twice](bugs/concurrent-kafkajs-stores-twice.md).

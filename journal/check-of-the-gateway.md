# An independent check of the gateway

A short check of [the gateway](gateway.md) and of `ClientProfile::after_abort`, with KafkaJS on three to five real brokers. The cases are in `lab/cases/clients/kafkajs_gateways.py`. Each holds in its control.

## Found

| Bug | On 0.5.0 |
|---|---|
| [two-gateways-deliver-a-record-twice](bugs/two-gateways-deliver-a-record-twice.md) | No |
| [one-refused-record-fails-all-later-transactions](bugs/one-refused-record-fails-all-later-transactions.md) | No |
| [restart-fails-all-later-transactions-without-keys](bugs/restart-fails-all-later-transactions-without-keys.md) | No |
| [first-tunnel-fails-the-transaction-after-an-abort](bugs/first-tunnel-fails-the-transaction-after-an-abort.md) | No |
| [transaction-without-keys-commits-records-twice](bugs/transaction-without-keys-commits-records-twice.md) | Yes |

## What held

Each of these was run once.

- Eight producers wrote through two kills, a stop, a pause, a cut-off broker and a cut link. None of 29,500 confirmed records was lost, and no aborted one was read. Idempotent and transactional producers with keys stored nothing twice.
- Sends with `acks: 0` just before a disconnect, `deleteTopicRecords`, and offsets by time were right across three leaders.
- Denied writes and deletions were refused in every partition, also after a right was withdrawn. A consumer's quota bound as on 0.5.0, and a producer's counted once, as described.
- The cases in which Sarama, an older Sarama and franz-go go on after aborts hold. No new history was tried with them.

## The changed tests

| Test | Verdict |
|---|---|
| `stock-kafkajs-in-exact-histories`, `kafkajs-without-retries-loses-nothing` | As strict, and the first demands more. But every fault now strikes the gateway, and none a leader behind it. |
| The simulator's transport | Weaker than it need be. It passes over KafkaJS's whole probe on every connection, so it would miss one that went to a client which it breaks. |
| `share-group-through-faults` | As strict. It still excuses only a delivery that the killed process never judged. |
| `a_leader_that_lacks_the_newest_configs_drops_no_letter` | A little weaker. It shows that the leader lacked the config before the rejection was sent, and no longer when that was judged. |

## Leads

- An idempotent send is refused in part for good, and then the gateway changes. The next send failed once with UNKNOWN_SERVER_ERROR, a part of it stored. It did not on 0.5.0. `Rewinds` stays with the old connection.
- A tunnel that was idle for two minutes is opened anew. That should fail a watched transaction too.
- `next_in_tunnel` gives a delayed request 0 bytes. If a write is ever delayed, its bytes stay counted until its tunnel closes.
- Not run: Sarama or kafka-python set to Kafka 2.0, which may be shown a gateway; large sends on slow links against the 4.5 s; an upgrade.

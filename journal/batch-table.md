# One table says whether a batch is new, a retry or refused

## The problem

Kafka goes by a batch's epoch and sequence. That [lost records of KafkaJS](bugs/other-contents-pass-for-a-retry.md), so 0.3.0 compared the records too, and stored whatever differed. An independent check then found four ways past that rule:
[redone work](bugs/librdkafkas-redone-transaction-is-lost.md) and [a thinned original](bugs/thinned-batch-passes-for-a-retry.md) passed for retries,
and [a late write](bugs/librdkafkas-aborted-write-joins-the-next-transaction.md) and [a retry with one more header](bugs/retry-with-another-header-is-stored-twice.md) passed for new.

## The choice

The table heads `replication/src/leader/retries.rs`, and one function follows it. It goes by the epoch, the sequence, the open transaction and the contents. What is shown neither a retry nor new is refused.
What only a connection can show reaches it as one value, `Shown`. No new byte is stored or sent.
Concurrent sends of KafkaJS added a rule for [a retry under another sequence](bugs/concurrent-kafkajs-stores-twice.md). It was undone, as was one for [a count that is lost](bugs/concurrent-kafkajs-is-refused-for-good.md).
A guess about the client [never shows that a batch is new](bugs/wide-sarama-stores-twice.md). Only its records do.

A late write of an aborted transaction, in the same epoch, meets one of two guards:

| It comes | What stops it | Kept in |
|---|---|---|
| after its producer's next write | Its connection is older than that write's (`api/src/data/transactions/writers.rs`). | the leader's memory |
| before that write | The producer has wound back, so its own batch has a used sequence, is refused, and both are aborted. If it is the same batch, [it is refused](bugs/redone-write-lets-an-aborted-one-in.md) only if another lies behind that. | the log |

Memory is enough for the first, since a connection ends with its broker's process. A broker that leads again may have missed a write at another, so it closes the producer's old connection once if a transaction is open.

The second needs a client that winds its sequence back or takes a new epoch after it gives a write up. One that did neither would stand before a gap whenever that write was really lost.

## Options that lost, on reasoning

| Option | Why |
|---|---|
| Store a used sequence that begins a transaction | A late copy of an earlier transaction's batch looks the same. |
| Always refuse it | KafkaJS never takes a new epoch, and would never write there again. |
| Free any sequence after a refusal and a marker | The first draft. A second late batch would have passed. And KafkaJS winds back the whole request, so two partitions would have refused it in turn for ever. Now a request that fails for good frees the sequences of all its batches, and only those. |
| Confirm the leadership before that refusal, as for a gap | The wait can end in an error that clients retry. Librdkafka may then take the next batch's success for this one's. A needless refusal costs only an abort. |
| Raise the epoch at every abort | In the explicit flow the answer cannot tell the client. |

## Measured

Twelve producers of stock librdkafka abort whenever a flush takes 0.5 s, and redo the work, while a broker is killed twelve times. On 0.3.0 two runs lost 7 of 99,736 confirmed commits. Now one run loses and doubles none of 46,001, with one refusal.
Another, with up to six batches in a transaction, loses and doubles none of 441,760 records and commits no aborted one, with 169 aborts and 8 refusals.

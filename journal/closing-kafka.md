# Closing a Kafka before its topics are promoted

**The problem.** A planned promotion closed a source that was a Shoal, and only warned of a Kafka. A forgotten producer then got acknowledgements for records that
stayed behind ([the bug](bugs/source-that-cannot-be-closed-keeps-late-writes.md)). An idle producer and no producer look the same, so only a refusal at the source can help.

## What was tried

All on one broker of Kafka 4.4, with librdkafka. Each closed topic got a tiny record, and then a transaction that had also written to another topic.

| Topic configs | A record of one byte | The transaction's abort |
|---|---|---|
| `min.insync.replicas=99` | taken | not tried |
| `max.message.bytes=0` | refused | Kafka refuses its own marker. The next transaction timed out, and the id stayed at CONCURRENT_TRANSACTIONS even after the limit was lifted. |
| `max.message.bytes=78`, the size of a marker | taken | ends |
| That, and both `message.timestamp.*.max.ms=0` | taken within the same millisecond, else refused | ends |
| `max.message.bytes=80` and `compression.type=gzip` | refused, in all five codecs, and so is a record without a value | ends, and the next commits |

An independent check of 0.4.0 had proposed the second row, and the guide of 0.4.0 gave it to operators. **That was a wrong guess.** It loses no write, but one forgotten
transactional producer leaves a transaction at Kafka that never ends, while other applications still run there.

The last row works because Kafka compresses a batch by the topic's codec and then checks its size again, but never compresses a marker. A batch has a header of 61 bytes,
and gzip adds 18 and at least two of data. An ACL that denies writes was not tried: it needs an authorizer, does not bind super users, and the mirror would copy it.

## The design

- The copy remembers the topic's own values of both configs before they are changed. Kafka has no place for them. `shoal mirror reopen --from` puts them back, or deletes
  the configs if they were defaults. If the target is gone too, the operator sets them by hand.
- The promotion waits until every running broker with a replica describes the new configs. One that is down learns of them before it learns that it leads.
  A broker describes a config a moment before its log obeys it, so the promotion still looks at the ends afterwards.
- No mirror copies that pair of values. The rule goes by the values and not by the target's note, since a second standby of the same Kafka has no note.
- A source that cannot be closed is refused, whether Kafka or Shoal, and what was closed of it is opened again. `--leave-source-open` accepts that late writes stay behind.

A refused transaction still leaves its abort marker at the source. So `verify` takes markers alone for nothing that is left behind, and compares a promoted topic only up to its promotion.

**What stays open.** Kafka still takes commits for a closed topic. A forgotten consumer has no new record to read there, and the promotion has waited until it had read all.

## What a mirror does not copy

The same check found that a share group was dropped without a word, and that `verify` then said "Both sides are equal". `check`, the start of a mirror and `verify` now name
share groups, and tell a Streams group of the new protocol to use the classic one. `verify` keeps those words for when nothing differs, not even as foreseen. It still ends with 0 if all that
a mirror copies is equal: every move from a Kafka with users has a foreseen difference, their passwords.

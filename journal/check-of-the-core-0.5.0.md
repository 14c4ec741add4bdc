# A second check of the core of 0.5.0

All ran on the release binary, on three cores. Plain replication lost nothing. The three finds are all about producers that a log does not know.

## What was found

The cases are in `lab/cases/produce/forgotten_producers.py`.

| Bug | Case | Failed | Its control held | 0.4.0 |
|---|---|--:|--:|---|
| [Confirmed records are lost](bugs/quiet-producer-loses-confirmed-records.md) | `quiet-producer-loses-confirmed-records` | 5 of 5 | 3 of 3 | fails |
| | `evicted-producer-loses-confirmed-records` | 5 of 5 | 3 of 3 | fails |
| | `quiet-producer-of-java-fails-in-a-failover` | 4 of 5 | 2 of 2 | not run in this form |
| [A new replica ends a producer](bugs/quiet-producer-dies-at-a-new-replica.md) | `quiet-producer-dies-at-a-new-replica` | 4 of 4 | 3 of 3 | fails |
| [A refusal is forgotten](bugs/refused-first-batch-is-forgotten-in-a-restart.md) | `refused-first-batch-is-forgotten-in-a-restart` | 3 of 3 | 2 of 2 | fails |

Days pass in these cases by a leap of both the wall clock and the monotonic clock of every broker. A leap of one alone ages nothing.

## The record

Four runs, on three to six brokers, used the load and the checker of an earlier check, with new seeds and mixes of faults. The clients were Java, librdkafka, franz-go and raw requests.
They had 173 faults, 1,390,875 acknowledged writes, 959,008 fetches and 12,995 committed transactions.

The faults were kills, restarts, power cuts, blackouts, pauses, cuts, resets and steps of a clock; wiped, old, full, slow, frozen and damaged disks; and drains and moves, to between one and four replicas.
Configs changed meanwhile, and each start drew its count of deciders.

- **Held:** P2, P3, P7, P9 to P12, P14 to P20, P23 to P25, P28, P30, P31, P36, P37, P49, P50, P52 to P55, P75, P94, P97, P102, P110, P113, P117, P122, N62, T6, X1 to X3, X5 and X6. One Java consumer skipped records once: see the first lead.
- **Not held, as is known:** 18 transactions of librdkafka failed early (X7). Those that were looked at got UNKNOWN_PRODUCER_ID. Groups stood for up to 81 s amid dense faults, and two had not caught up 20 s after the last (P56, P109).
- **The checker catches lies.** Each of 22 was planted alone in the first run's record, such as a lost record, a doubled one, an old end and two leaders. It caught all.
- **Not in the record:** KafkaJS, logins, share groups, mirrors, narrow or distant links, and stuck threads. No producer in it was silent for a day, which is why it missed the finds.

## Other runs

- **Thirty days on default settings,** a day at a leap, once calm and once with a kill and moves on each day. Retention, compaction, the life of tombstones and erasure kept their times.
- **Compaction with extreme configs,** such as `segment.ms=1` and `delete.retention.ms=0`, through kills, wipes and moves. In three runs of five, each key had its last value under three leaders in turn.
  In the other two, the differences that were printed were all in one producer's keys. Once its Python thread had ended with a SystemError of the client's wrapper, and left records without a report. The other run did not log exceptions.

## Leads

- **Java 4.4.0 with `group.protocol=consumer` skipped records once.** Just after a broker was killed, `poll` threw IllegalStateException, and the next poll went on some dozens of offsets later. The checker counted four such skips.
  A case of its own showed that exception twice: "Cannot set a new position without a valid current position", in `FetchCollector`. It showed no skip. It looks like a race inside the client, which drops what that poll has collected. Kafka was tried once, in a form that showed nothing on Shoal either.
- `Gaps::lets_begin` misses an earlier batch that is refused before `Entry::evidence`, as for a lapsed lease or an unchecked clock. The batch behind it could then be stored first. This was only read.
- Compaction without `delete` merges segments of any age. After a change to `compact,delete`, their oldest records may stay far longer than P52 allows. This was only read.
- `retention.grace.ms` also shortens `min.compaction.lag.ms` for records with old timestamps, and N63 does not say so. This was only read.
- The leap of both clocks was not tried on transactional ids, committed offsets, share groups or mirrors.

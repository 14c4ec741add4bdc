# An independent check of deciders that move, and of the upgrade from 0.4.0

**Nothing was found:** no record was lost, moved, stored twice or skipped, no transaction was torn, and no broker panicked. The machine's 32 cores had a load of 35 to 150, so promises of time were barely judged.

## The record

Java, librdkafka, franz-go and raw clients wrote and read, with transactions, groups of both protocols, follower reads, compaction, retention and tiers. A share group with dead letters read beside them.
Disks lost what was not synced. Each start drew 1 to 16 deciders. Swells of wide writes, fetches and metadata drove the deciders off the data thread, and most faults waited for such a move.
The faults were kills, restarts, power cuts, blackouts, pauses, cuts, moves, resets, and slow, frozen, old and empty disks.

| Brokers | Runs | Faults | Of those, while the deciders were away | Deciders left; came home | Acknowledged writes | Commits | Records of the share group |
|---|--:|--:|--:|--:|--:|--:|--:|
| Unchanged, from aaeb6b86 to just after 54d22dc4 | 10 | 144 | 64 | 105; 66 | 2,558,000 | 38,200 | 327,000 |
| 0.4.0 and this release mixed, all forward, all back, forward and raised. The second run had 7f4dff73. | 2 | 68 | 8 | 14; 0 | 747,000 | 12,800 | 94,000 |
| Patched, so that the deciders move every 1 to 700 ms. One run had TLS and full disks. | 2 | 82 | 54 | Too often to count | 771,000 | 8,500 | 104,000 |

Moves were told by sampling whether the deciders' threads woke. All runs but one had three debug brokers. That one had six release brokers, whose deciders left only once.
Of 41 million more writes, only the offsets were checked. No partition went without an acknowledgement for more than 7.7 s.

The checker is that of the check of 0.3.0, with about 130 checks, and a new one for the share group. They caught all of 22 and 6 planted lies.
Judged were P2, P3, P7, P9 to P12, P14 to P20, P28, P37, P49, P50, P52 to P56, P94, P97, P102, P110, P113, P117, X1 to X3, X5 to X7, T6 and U1.

**Transactions of librdkafka failed a check,** all in a load that aborts without a flush. Some got the documented UNKNOWN_PRODUCER_ID, which the checker then excused. Two were fenced after a true time-out of 20 s. Two got the client's own "Erroneous state" amid restarts, which was not traced.

## The upgrade

`last-release-is-upgraded-taken-back-and-upgraded-whole` follows the guide under load. A source and its standby roll forward, back and forward, and are raised. Then come a blackout and a full read, `mirror verify`, a forced promotion, and the restore of three backups, two of them by 0.4.0.
It held three times of three, and fails if the mirror is stopped or five records are deleted. Twelve more runs went as far as the raise.

In one early run, the transaction after an abort failed during the first roll. Its error was not kept, and 72 more restarts did not repeat it. That fits [a bug of 0.4.0](bugs/restart-fails-the-transaction-after-an-abort.md), so the case excuses that one transaction.

## Why groups stand still amid dense faults

[The last check](check-of-several-deciders.md) saw 49 s. Here the longest wait of a classic group was 33 s.

- **Three times, librdkafka's own session of 10 s ran out** while its coordinator moved, as its log says. It then joins as a new member. The waits fit a rebalance that waits for the old member, whose session each new coordinator begins anew. That last part was not seen in a broker's log.
- Two groups that read committed records waited 28 s behind [an abort of librdkafka that hung](../docs/guides/clients.md#an-abort-of-librdkafka-that-hangs) until its time-out.
- A share consumer of librdkafka waited out [its own 60 s](bugs/stock-clients-wait-a-minute.md) after a blackout.
- Waits of 22 s in a classic group of Java, and of up to 31 s in the share group, were not traced.

## Never ran

Logins, quotas, steps of the clock and damaged files. Deciders that move in a release build. Faults at the standby during its upgrade, and an upgrade with an S3 store.

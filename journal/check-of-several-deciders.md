# An independent check of several deciders

Debug builds ran unchanged, as processes on disks that lose what is not synced. The machine's 32 cores had a load of 70 to 120, so promises of time were barely judged.

Java, librdkafka, franz-go and raw clients wrote and read, with transactions, groups, compaction, retention, tiers and follower reads. At each start a broker drew 1 to 16 deciders, pinned or not.
The faults were kills, power cuts, blackouts, pauses, cuts, moves, leaps of all clocks, and full, frozen, slow, damaged, old and empty disks. Four members of one group rolled between the classic protocol and the newer one every 10 to 20 s.

| Build | Runs | Rounds of faults, a few calm | Acknowledged writes |
|---|---|--:|--:|
| About 46b1446e | 5, one with an upgrade from 0.4.0 and the way back | 83 | 990,000 |
| 6df92c44 merged with d2320afe | 1, with slow disks | 18 | 279,000 |
| 289dcc20 | 3, one with an upgrade and the way back | 61 | 705,000 |
| 289dcc20 | 1, of a lone broker with 2,000 partitions and batches of 1.2 KB or more | 9 | 750,000 |

**No record was lost, moved, stored twice or skipped, no partition had two owners, and no broker panicked.** No partition waited for more than 2.5 s while the cluster was well.

Two checkers read the mixed records: that of the check of 0.3.0, and a new one, which catches nine planted lies. One of those showed at first that it passed over transactional records.

Three things failed a check and are as documented. librdkafka gets UNKNOWN_PRODUCER_ID after an abort with unconfirmed writes. The status asks for `shoal store claim` after a blackout or an upgrade.
Markers that were dated while all clocks were 15 minutes ahead put off retention.

## Found

- [start-on-a-full-disk-crawls](bugs/start-on-a-full-disk-crawls.md)
- [sticky-librdkafka-cannot-change-protocol](bugs/sticky-librdkafka-cannot-change-protocol.md)

## Never ran

**Unpinned deciders never left the data thread,** which did not get 0.8 of a core. So their leaving and coming home were only read. Nor did TLS, quotas or share groups run.

## Leads

- The lone broker's folder took 2.6 GB for 0.9 GB of records, after some crashes. In an earlier run, shared files and segments each took about as much as all records. It was not traced, nor compared with 0.4.0.
- Amid dense faults, classic groups of librdkafka and franz-go got nothing from some partitions for up to 49 s. That was not traced.
- Three runs ended while a group with newer members was still behind. In one, a member had closed just as a broker was killed, and nobody got its partitions. A lost leave and a session of 45 s would explain all three.

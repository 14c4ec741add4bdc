# The last independent check of 0.5.0

**Nothing was found:** no confirmed record was lost, moved, changed or skipped, no transaction was torn, and no broker died by itself.
All brokers were unchanged debug builds, with ext4 on loop devices in memory, which lost what was not synced. The machine's 32 cores had a load of 20 to 157. The last fixes were in **2e79289b**.

| Record | Build | Brokers | Faults | Acknowledged writes | Outcome |
|---|---|--:|--:|--:|---|
| [The audit](../lab/audit/README.md), 745 s, with transactions and tiers; seed 505, `--flood 2000 --rate 100` | 2e79289b | 6 | 40, and 20 of the S3 store | 317,000, and 9.7 million of the flood | All 68 checks held |
| [Stock clients](check-of-moving-deciders-and-the-upgrade.md), two deciders, 100 s | 2e79289b | 3 | 16 | 323,000 | 127 held, and one failed: see below |
| The same, 120 s, with the deciders on their threads in 18 faults | With ab55699e | 3 | 26 | 340,000 | All 129 held |
| Many logs, two runs | 2e79289b | 1; 3 | 15 | 299,000 | Held |
| Many logs, five runs | With 3f21ec2a; the last with ab55699e | 1 or 3 | 56 | 1,967,000 | Held |

The audit had 9,266 commits. Its longest wait where 15 s are promised was 2.5 s. The stock clients had 13,317 commits, and their share group got all 79,150 committed records.
Their faults were kills, power cuts, blackouts, pauses, cuts, moves, full disks, and steps of the clock by up to a day.

**The check that failed** was "no transaction fails before its time-out", for one of 8,631. An abort of librdkafka, without a flush, began during a cut and took 21 s. The broker's log shows its time-out at 20.0 s, and the producer's next transaction was fenced.
That fits [the client's known hang](bugs/abort-of-librdkafka-hangs-after-a-reset.md). Why this abort hung was not traced.

## Many logs

This load was new, and aimed at the last changes of the store: the reserve's step, pointers to medium batches in a replay, and unbundling that syncs no index.
It wrote up to 7 MB a second to 1,200 or 3,000 logs, mostly in batches of 0.5 to 2 KB, with retention and DeleteRecords. Four runs had a lone broker, so that no replica could hide a loss.

- Of 71 faults, 35 began as a broker was seen to sync files side by side. Most were power cuts, some four in a row.
- In 18 the disk was filled before or after the cut, or again and again during the start. Reads were served again within about 10 s.
- Others cut, zeroed or deleted every index, or flipped bits in one broker's segments, bundles and shared files.
- Three runs had an erasure deadline of 10 s. Two had SCRAM and ACLs: 1,087 logins passed, none with the right password was called wrong, and 380 wrong passwords were refused.

The checker held every batch that was read against its acknowledgement, and all logs were read at the end. It also checked that offsets are dense, that no end lay before a confirmed record, that no start went back or moved early, and 220,000 searches by time.
It caught three planted lies of three. It did not look whether erased records had left the files.

## Probes, with 3f21ec2a, once each

- **Share members that change their topics** about every second, two each of Java, librdkafka and franz-go, through ten faults of their coordinator. None of 4,919 records was skipped, and each member read its last topic.
- **The advice of `group seek --share`** works after a restore, after a forced promotion, and before a planned one. The offsets outlast a crash, and exactly the due records are delivered.
- **`shoal init`** of 0.4.0 founds brokers of 0.5.0, and the other way round.

## Leads

- **Seeds of two releases found a cluster that does not serve.** With one seed of 0.4.0 among three, `shoal init` ends with 0 and a warning. The cluster has version 12, so the old seed exits and says to upgrade it, and the others wait for it. Once it is upgraded the cluster is healthy. Seen twice of two; nothing is stored by then. `init` could refuse such seeds.
- Against brokers of 0.4.0, `group seek --share` says only that "the broker speaks no version of API 91".

## Never ran

A release build, a real device, and a load near a broker's limit. Compaction with many logs. Logins, or damaged files, with stock clients. Quotas and TLS. Mirrors and backups under faults.

# A check of the operator's tools in 0.5.0

The second independent check of backups, restores, tiered storage, upgrades, maintenance and drains, on the unchanged release binary.

## Found

Each case failed in three runs or more, of as many, and its control held twice or more.

| Bug | Kind |
|---|---|
| [backup-prunes-the-last-copy-of-given-up-records](bugs/backup-prunes-the-last-copy-of-given-up-records.md) | Lost data, after damage |
| [claim-accepts-a-garbled-copy](bugs/claim-accepts-a-garbled-copy.md) | Lost data, after a bad copy |
| [restore-of-a-tiered-topic-fills-the-disks](bugs/restore-of-a-tiered-topic-fills-the-disks.md) | An outage, in plain use |
| [restore-ends-a-quiet-idempotent-producer](bugs/restore-ends-a-quiet-idempotent-producer.md) | A client's fatal error, in plain use |
| [restore-cannot-go-on-beside-a-topic-that-it-let-be-made](bugs/restore-cannot-go-on-beside-a-topic-that-it-let-be-made.md) | A restore that is refused |
| [share-group-with-an-old-name-stops-a-restore](bugs/share-group-with-an-old-name-stops-a-restore.md) | A restore that cannot end |
| [restore-beside-a-stopped-broker-keeps-one-replica](bugs/restore-beside-a-stopped-broker-keeps-one-replica.md) | Too few replicas |
| [backup-amid-a-move-raises-the-replication-factor](bugs/backup-amid-a-move-raises-the-replication-factor.md) | Too many replicas |

## What held

The loads were light, and their checkers were not tried on planted losses. These scripts are not kept.

- Three storms of 130 s on six brokers, with tiered and compacted topics. They had 272 steps: kills, reboots, pauses, wipes, maintenance, drains and moves. One swapped 0.4.0 and 0.5.0, and then raised the version.
  None of 37,000 acknowledged records and 6,000 transactions was lost, torn or doubled. Of 47 backups, 21 were restored in place while a broker crashed, and each was whole, with its offsets.
- 31 whole restores with logins, each killed up to five times, some beside crashes or after an urgent topic. Records, settings, users, ACLs, quotas and groups came back.
- 49 stops with leave, by three operators at once, with topics of one to three replicas. The status showed no partition without writes.
- Six moves of the store under a writer, each beside a paused broker that still had the old URL.
- Tiered partitions left full disks once the store returned, also after a blackout, or once their local retention was shortened.
- Backups by the command of 0.4.0 of a cluster of version 12, beside transactions. Records of up to 99 MB. A topic that was compacted only between two backups.
- Restores in place beside idempotent writers, an open transaction's offsets, a static member of KIP-848, and other defaults of the cluster.

## Leads

Seen once or twice, without a case:

- `shoal topic move --to` takes a broker that is drained, and says that the replicas are in place. A new topic can be assigned to one too. By reading, they leave again within a second, but the operator has been told that the broker holds nothing.
- If the first address of `--bootstrap` is a broker without a vote that has just been cut off, a backup fails with "No controller answered". Later ones succeeded, in rounds of commands that took 42 s.
- After an urgent topic has been restored and written to, the whole restore advises "delete the topic first". That would lose those writes, where `--exclude` works.
- One lost object of a tiered topic stops the backups of all topics, even if the last backup has its records.
- With three operators at work, one `maintenance start` still waited after 40 s, for a topic without a spare replica. Two brokers of one rack may wait for each other.

Only read:

- `--full` skips the checks of the cluster and of the choice of topics if the last manifest cannot be read, even for a moment. `--keep` then prunes.
- A topic is restored with the smallest replication factor of its partitions, without a word.
- A `shoal produce` that runs while its topic grows keeps the old count of partitions for its keys.

Not tried: backups to S3 under faults, more than 400 MB, and Java's producers across a restore.

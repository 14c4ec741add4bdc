# A check of what copies claim

An independent check of [these fixes](proof-of-copies.md), by reading and on real processes. Each bug showed at least twice, and its control holds.

## What it found

| Bug | In 0.5.0 too |
|---|---|
| [new-super-user-takes-old-topics-for-new](bugs/new-super-user-takes-old-topics-for-new.md) | yes |
| [clone-of-the-last-release-deletes-production-objects](bugs/clone-of-the-last-release-deletes-production-objects.md), also on Btrfs | yes |
| [backup-prunes-the-commits-that-its-cluster-has-lost](bugs/backup-prunes-the-commits-that-its-cluster-has-lost.md) | yes |
| [user-that-is-deleted-amid-a-drill-stays-at-the-standby](bugs/user-that-is-deleted-amid-a-drill-stays-at-the-standby.md) | yes |
| [standbys-backup-vouches-for-a-reopened-topic](bugs/standbys-backup-vouches-for-a-reopened-topic.md) | yes |
| [deleted-topic-comes-back-after-a-takeover](bugs/deleted-topic-comes-back-after-a-takeover.md) | yes |
| [repeated-promotion-objects-to-an-old-deletion](bugs/repeated-promotion-objects-to-an-old-deletion.md) | yes |
| [deleted-named-topic-stops-the-backup-after-next](bugs/deleted-named-topic-stops-the-backup-after-next.md) | yes, a backup sooner |
| [deleted-promoted-topic-stops-an-older-mirror](bugs/deleted-promoted-topic-stops-an-older-mirror.md) | no |

## What held

Each of these ran once.

- The three cases of `mirror/storm`.
- 694 backups into one folder, four at a time, under writes, with `--keep` 1 or 2 and some with `--full`. 199 were killed, and others paused. Each of eight restores in between had every record, in order, that was acknowledged before a successful backup began.
  But 97 failed with an error, nearly all since a later backup's `--keep` had deleted their objects. The guide says that overlapping backups harm no other, which holds only for finished ones.
- A standby of 0.5.0 with transactions, through a new mirror, its upgrade and raise, a planned promotion and deletion of one topic, a drill of another, and the loss of its source. It had all 30 transactions, and the source's commit and not the drill's.
- A recovered source with an alarm left the standby's users and ACLs alone. Once that was acknowledged, both sides were equal, with the changes made meanwhile.
- The cut of a promoted topic does not vouch for another topic's second copy. A topic whose name the standby had taken stops the cuts' time.
- A topic that was restored and deleted can be mirrored. A restore of records that are overdue keeps them for about one `retention.ms`.

## The tests that changed

- `read-seek-is-lost-in-a-promotion` is as strict as the case that it replaces: the same history, one exact offset, and the same demand on the time.
- The cases that lost their `fails` mark kept their bodies. The planted bugs that were moved plant the same mistakes, and the unit tests of `cuts` kept their demands.
- `deleted-named-topic-stops-every-backup` is unchanged, but too weak to show a fix: it holds if any of four commands succeeds once.
- **The simulator's check of standbys is looser.** `is_left_out` excuses a missing topic that was ever hidden or drilled. That goes by name, for good, and for both standbys, so also long after a grant, and at the standby that had no drill.
  The older histories are judged as before. In the new ones, a mirror that never copies a granted or drilled topic would pass this check. The excuse should end with the first cut that begins after the grant or the deletion, unless that is final.

## Leads

None of these was run.

- Kafka's closed topic cannot get its configs back once the promoted one is deleted, although the guide names `reopen` for just that.
- A backup that is killed between writing and withdrawing its manifest leaves one without objects, which a larger `--keep` counts as whole.
- A forced leader that a standby got under 0.5.0 has left no mark, so its hole is not looked for after the upgrade.
- Kafka as the source, overlapping backups in an object store, and failovers after a volume was remounted or a folder moved, were not tried.

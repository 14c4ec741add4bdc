# Tests that the work on backups, holes, gaps and closing has changed

| Test | Change | Why |
|---|---|---|
| Every restore in a case or a test | Has `--consumers-restarted` | A restore holds writes until that is confirmed. |
| Every forced promotion in `backup/`, `mirror/holes` and `mirror/compacted_gaps` | Likewise. In `mirror/holes` it must now end with 0. | A hole is no flaw any more. |
| `source-that-cannot-be-closed-keeps-late-writes`, `small-hole-before-commits-deletes-input-early`, `one-run-amid-new-topics-leaves-a-doubt`, `remade-topic-keeps-the-doubt-of-another` | Must hold | Their bugs are fixed. The first now counts its acknowledgements, since the client's errors cannot be compared with `None`. |
| `repeated-promotion-leaves-the-source-open` | Its first promotion has `--leave-source-open` | It is refused otherwise, which `kafka-that-cannot-be-closed-is-left-open-only-on-request` checks. |
| `overtaken-mirror-must-be-made-again` | Its standby has version 12. It demands that the keys go, and that `verify`, the status and the promotion end with 0. | It passed if the promotion only told. No mirror runs below version 12. |
| `running-mirror-misses-a-tombstone-in-silence` | Demands that the key goes, and that nothing tells of a flaw | It also passed if the key stayed and both told. |
| `consumers_change_only_their_address_and_miss_and_repeat_nothing` | Expects "What is copied is equal" | Its move has foreseen differences, so `verify` no longer says that both sides are equal. |
| `backup-of-a-standby-hides-its-flaw` | 0.4.0 makes the flaw, and the standby is then upgraded. The backup must fail, and name the flaw. | A new mirror misses no tombstone. A warning was enough before. |
| `backup-of-a-standby-may-tear-a-transaction` | The second marker waits in a stage, and is covered | Without a cut no marker enters a copy. `backup-of-a-standby-aborts-what-no-cut-covers` has the other history. |
| `backup-of-an-unsure-standby-only-warns` | Demands a refusal before the raise and before the first cut, and then a whole restore from a backup that adds to 0.4.0's | It was expected to fail. |
| `old-standby-backed-up-in-silence` | Deleted | It demanded a warning from the backup of a standby at version 10. The last row demands a refusal of that standby. |
| `backup-amid-a-backlog-passes-for-whole` | Is about a first copy, and demands that no backup is made | It demanded one that ends with 1. A later backlog is now whole, which `backup-amid-a-later-backlog-is-whole` checks. |
| `backup-of-a-standby-keeps-a-moved-groups-place` | The group's commit is tried, and may wait | It is confirmed only by a cut. The check is the same. |
| `backups-of-the-last-release-are-restored` | Runs for 0.4.0, and as `backups-of-version-10-are-restored` for 0.3.0. The old brokers get the new backup from their own release's restore. | The new restore needs version 12. The case demands that it says so, and changes nothing. |
| `old-restore-drops-the-added-markers` | 0.4.0 makes the backup, and both restores are tried in one run | Only 0.4.0 adds such markers for a standby. |
| `finished-backlog-fails-backups`, `single-copy-leaves-its-backlog-note`, `standby-beside-long-transactions-gets-no-backup` | Name 0.3.0 | It was the last release when they were written, and their stories need it. |

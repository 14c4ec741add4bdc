# false-loss-alarms

**Status:** fixed. **Kind:** B.

**Found by:** the survey of `a6a1108`, among the limits that the documents admitted.

**Fixed by** [comparing every log with its leader's history](../histories.md) before it is dropped or emptied. That history outlasts the records, and goes to new copies. `histories::a_log_whose_epochs_the_leader_never_had_raises_no_alarm_after_a_take_over` shows it.
A leader does not know epochs that it deleted in format 8, or more than 1,000 deleted epochs back. If such an old log has also missed an override or a take-over, its records may be lost for all that anybody knows, and the alarm says so.

## The bug, and the fixes before that

A loss alarm says that records may be lost. A log that is compared with its leader's raises one only for committed records that the leader lacks. False ones come from logs that are dropped without being compared,
because their replica was removed or the leader has deleted those offsets. They go by what the partition's lineage says of the elections that they missed (`metadata/src/lineage`).

| The false alarm | Now | Test, in `own_word.rs` |
|---|---|---|
| A single copy came back on another disk, though it was only unmounted. | [It waits](single-copy-unmounted.md), and raises none if its disk returns. | `a_single_copy_waits_for_its_disk_to_be_mounted` |
| An override cast doubt on every record of every other copy. | It casts doubt from the winner's high watermark on, since committed records are the same in every log, [unless the winner has missed a recovery](override-trusts-another-history.md). | `a_copy_that_missed_an_override_raises_no_alarm_for_what_the_winner_had` |
| The old leader knew a later high watermark than the override's winner, which had those records all the same. | A log that has seen no later leader than the winner is doubted only from the winner's end. | `a_copy_that_missed_an_override_raises_no_alarm_for_the_winners_tail` |
| [A take-over](old-replica-after-take-over.md) cast doubt on every record of a log that was away. Seeds 78071396, 78077536 and 91036501 at `eaaf552`. | Each leader tells the controller which records from before the take-over it and all its in-sync replicas have. A log waits for that, and is doubted only beyond them. | `a_copy_that_missed_a_take_over_and_must_start_over_raises_no_alarm`, `…_and_was_replaced_raises_no_alarm`, `a_copy_that_was_removed_before_a_take_over_raises_no_alarm`, and the case `backup-from-before-a-take-over` |
| A lineage kept eight elections, and merged older ones towards more doubt. An old backup then seemed to have lost what it had committed since the oldest. | The summary of older elections still says what is set aside. It raises an alarm only for a copy that one of them did not hear, that nobody has vouched for since, and that has more than the winner had. | `a_very_old_backup_raises_no_alarm`, and the case `very-old-backup` |
| One read of a single copy failed, and the next ones hung. The alarm went by the clock. Seed 78093025. | It also needs a read that has failed again, at least 5 s after the first. | `damage::a_passing_error_raises_no_alarm_while_it_cannot_be_tested_again` |

The test of the last row failed before its fix. Those of the three rows before it failed with their rules taken out by hand, and both cases fail on `eaaf552`.
`a_copy_that_missed_a_take_over_raises_an_alarm_for_what_the_leader_lacks` holds the other side: a real loss is still named, to the offset.
The seeds fail on any alarm but the take-over's own, in a run that has lost nothing. Their disasters now also replace the broker that is late, so that its log is never compared.

In all three seeds of the take-over, a broker had lost its replica before it, and was given it again before it had dropped the old log. The leader had deleted those offsets.

At first a leader reported all that it knew to be committed. But a take-over may trust a follower that had been dropped, and that could succeed the leader without those records, after a removed log had been dropped on its word.
This was found by reading, and no script shows it.

## The storm's seed 610622

At `eaaf552` that storm failed with two alarms: broker 2 set aside `__consumer_offsets-22.3794-4155`, `aging-2.4589-4954`, and later `__consumer_offsets-31.0-162` and three more, as committed. No check missed a record.
**They were false, and came from a take-over.** That run's record had not been kept, and a replay raised no alarm, so the trace is of seed 710602, which an independent check ran on the same build. It failed alike, between the same two drills:

1. In the drill `forced_past_blank` a bare majority of the voters had restarted, so the drill took over before it forced leaders. So did the replay of 610622.
2. A hundred seconds later the fault `restore` gave broker 1 a backup from before that drill. It does so with a backup of any age.
3. A take-over doubted every older log from its start. Three logs had to start over at once, and five of removed replicas were dropped 10 s later. All eight were set aside whole, as committed.

In 610622 the logs were very old too: in the replay `__consumer_offsets-22` had passed offset 18,000 by then. The case `backup-from-before-a-take-over` has just those ingredients, and gives that alarm on `eaaf552`.

With the fixes, a storm of that seed with only blackouts (30), restores (12), kills and moves, and three drills that may take over, raised no false alarm. The whole storm was not run again by the fixes' author.

We first blamed the merged elections, since the storm's own take-over is its last drill. The case `very-old-backup` showed that they give the same alarm. But seed 710602 had had only three elections.

## Costs

- After a take-over each leader sends one or two reports. A replica that must start over waits for them, for about a second. A removed log stays until the leader's followers have confirmed those records.
- A broker that an election did not hear costs one more record when it is vouched for.
- A backup from more than eight elections ago is still copied to a file, which now ends in `.unconfirmed`.
- One real loss is now told only by that file and its event: records that only such a backup holds, though its broker was heard in the election that lost them, or has been vouched for since.
  That takes every copy to have gone back [unseen](rollback-unseen.md), or two copies while the third's disk was not mounted. The elections of a partition that has never been moved were not recorded at all if they heard everybody.
- A copy that has missed an override and then eight elections is judged by those elections alone. The override has raised an alarm of its own.

## The missing alarm

An independent check found it by reading. A lineage of format 7 or earlier does not say whom its elections did not hear, so it was read without absentees. Once such an election had passed into the summary, what it had lost was set aside as `.unconfirmed`.
The lineage now keeps those elections, of which there are eight at most, and counts every log from before one as absent from it (`lineage/stored.rs`). `an_election_of_an_earlier_format_shows_a_loss_after_it_has_passed_into_the_summary` failed without this.
In return a backup from before such an election may raise a false alarm, as it did in format 7.

## Every epoch of the leader

A take-over may have forgotten an override, so two logs can hold other records at the same committed offsets. The lineage had two points of the leader's history, and cleared only a log that passed through either or was older than the first.
It now has the end of each of the leader's last 32 epochs from before the take-over. One leader wrote all records of an epoch, so a log is cleared as far as it shares any of them.
`a_log_is_doubted_only_from_where_it_parts_with_the_leader_after_a_take_over` failed without this. An older test had expected doubt from offset 0 for a log that shares an epoch with the leader up to offset 10, and now expects it from there.
It costs a few bytes of metadata for each such epoch, and changes the lineage's encoding within format 8.

## Epochs that the leader has deleted

A log forgot an epoch with its last record, so retention alone could leave a leader unable to clear a log that had been away. It now remembers the last 32 that it has deleted, and uses them for nothing else (`storage/src/log/epochs.rs`).
`nor_does_one_whose_last_epoch_was_forgotten_by_the_take_over_and_deleted_by_the_leader` failed without this. It costs a few hundred bytes for each log at most, and changes no encoding.

## Why the rest stays

A copy that is made later never learns of those epochs. If it leads, nothing says whether a log of that epoch is of the leader's history or of one that a forgotten override ended, and an alarm is the safe side.
An independent check, by reading, found another case: until its followers have confirmed anything, a leader reports only what it has deleted. The log that must start over may be the very follower that it waits for.

# two-old-disks-outvote

**Status:** fixed. **Kind:** A.

**Found by:** the survey of `a6a1108`, among the limits that the documents admitted.

**Fixed by** having [restarted replicas wait for an absent one](../absent-replicas.md), which reverses the choice that is defended below. `own_word::two_old_disks_do_not_outvote_a_third_copy_that_returns_much_later` and the case `two-snapshots-outvote` show it.
The marks of disks remain, for when a broker is given up or every holder goes back.

## The bug, and the fixes before that

After a blackout, two restarted copies elected one of themselves. If both disks were old, the third copy's records left the log.

## What the promises allow

Two sound copies beside a broker that is dead for good must elect within 15 s (P3 and P23). Two old copies beside a late broker must wait (P37). So the election must wait
exactly if something that is up shows that both disks may be old. If nothing does, every running broker sees the same in both histories, and no rule serves both.
**The attempt that failed** was to wait for every in-sync replica regardless. `two_replicas_are_enough_after_a_blackout` and three more scripts then found no leader within 15 s.

## The fix

A disk is no longer believed about its own age. The metadata keeps a mark of each broker's disk (`metadata/src/log_disk.rs`), and the controller compares it at every registration.

- **When its files were made.** A backup that is put back with `cp`, `tar` or the like has newer files. This works even if the metadata was restored too. It does not on a file system that
  keeps no birth times, or for a copy that overwrites the old files in place.
- **How many frames it has synced.** The controller hears that each second. It records it every 20 s, and also before a broker registers again and whenever it names a new leader. A disk with fewer has gone back, however it was restored.
- **What other logs show.** An in-sync log that lacks a record which another copy knows to be committed can only be an old one. Since a disk goes back as a whole, the report about one partition casts doubt on
  that broker's copies of all others. This needs no time at all, and works though the metadata went back too. It is recorded, since the evidence is gone once the log has caught up.

Two copies now elect without the third only if one of their disks continues its mark. If every in-sync copy is known to have gone back, nobody is elected: the partition waits for a newer
disk or for `shoal force-leader`, as it does when all are blank. The status says so. The doubt ends when the broker's replicas have been vouched for, or when the disk that was expected is back.

Two reports also wait 5 s for a third member, whether it is up or fenced. That covers some of the rest.

## Why the rest cannot be closed

Let A, B and C hold a partition, and take snapshots of A and B. In one history the power fails at once, and C never returns. In the other the three acknowledge a write first, A and B get their snapshots, and C is a minute late.
By P29 that write needs no broker but those three, so let it be the only one, and let the power fail before any other broker has synced a word of it. Then every disk that is up holds the same bytes in both histories, and no memory has survived.
P3 and P23 demand a leader within 15 s in the first, and P37 forbids it in the second. In a cluster of three there is no other broker, so this holds for snapshots of any age.

**This is not a matter of letting promise 5 win over promise 4.** The first history has only faults that promise 1 names, a power cut and the crash of a minority, and its two copies vouch for each other. To wait there leaves acknowledged records unreadable for good,
or until an override that voids the promises. So either rule breaks a promise about data, and we keep the one whose faults are promised. The attempt was repeated after `d6bdc8e`. With it the expected failure no longer failed, but `two_replicas_are_enough_after_a_blackout`,
`one_restored_disk_beside_a_sound_one_needs_no_third` and `disks_that_were_replaced_and_rebuilt_are_witnesses_though_their_single_copies_still_wait` did.

Only the length of the window is a choice. Each entry of the metadata is synced by every broker, so a record each second would cost every disk a sync each second for as long as anything is written. That was not done,
since a cluster that is written to in more than one partition mostly has the evidence in its logs.

## What independent checks found

- A copy that was up and out of sync could show that both disks were old, and [was not asked](live-copy-is-not-asked.md).
- After one start on an old snapshot, the right disk did not end the wait, since the controller could not tell it from a snapshot that had counted the same frames again. A disk that has gone back
  now notes that in its own folder, as `id.was-short-of.N`. `a_snapshot_stays_old_whatever_it_writes_and_the_right_disk_ends_the_wait` holds that.
- A replaced disk stayed in doubt for all its partitions while one single copy waited for the lost one. Only a disk with the expected id can now be old, which
  `disks_that_were_replaced_and_rebuilt_are_witnesses_though_their_single_copies_still_wait` holds.
- On real processes under load, with snapshots that were a few seconds old and a third broker that was 12 s late, one drill of three still lost committed offsets of a group, with an alarm. That was before other logs were taken as evidence.
  On six brokers, `eaaf552` lost records in one of two runs of the drill `two_old_disks_first`. With that rule none of eight did, and in five of them it was another log that showed a disk to be old.
- It agreed that the two histories below cannot be told apart. It pointed out that the requirements let promise 5 win over promise 4, so to wait always would be allowed, at the price of P23 after every blackout that costs a broker.

## Tests

In `crates/sim/tests/scripts/own_word.rs`, `two_disks_that_were_copied_from_backups_wait_for_the_third`, `two_snapshots_that_the_metadata_has_left_behind_wait_for_the_third` and
`copies_that_have_all_gone_back_wait_for_a_newer_disk`. `two_snapshots_that_lack_a_record_of_another_partition_wait_for_the_third` and `two_snapshots_that_the_controller_knows_to_be_old_wait_for_the_third`
each lost a record before their rules were there. On real processes, `losses::two_restored_disks_wait_for_the_third_copy`.
About one seed in twenty ends with a blackout after which any number of logs are copied from backups or long outdated, and one broker is late. Whatever an in-sync copy still held must then be served.
The planted bugs are `two-restored-disks-elect`, `old-in-sync-set-elects`, `frames-are-not-recorded` and `election-does-not-wait-for-a-late-third`.
Each of the first three was applied by hand, and failed those scripts. The seeds catch the first only rarely: 2,000 missed it until the late broker was made one that knows better, and then one of 1,339 caught it.

## Costs

- While records are written, the metadata log gets one entry about every 20 s, with a few bytes for each broker. An idle cluster writes none. Each broker that is written to sends the controller one small request a second.
- Two brokers whose folders were moved by copying, and that lack nothing, wait for the third all the same.
- A disk goes back as a whole. So a partition whose copies have all gone back waits for the override even if nothing was written to it meanwhile. That includes a single copy.
- A restored disk stays in doubt until none of its replicas waits. So one partition that waits for an override keeps that disk from being the sound witness of the others.
- There are three new kinds of record and a longer registration. Older folders are read as they are, and their disks get a mark at the next start. An older broker cannot read the new records.
- After a blackout, the partitions of a broker that stays down get their leaders up to 5 s later.

# rare-seeds-stall

**Status:** open, not reproduced. **Kind:** E.

**Feature:** failover. **Title:** About one fresh seed of the simulator in 10,000 has stalled.

**What is left:** Fresh seeds of the simulator have failed about once in 10,000, each for a new reason, so more such stalls are likely. In one that cannot be replayed, a take-over was declined because another survivor knew of a later term than the operator had given. The refusal names the term with which to try again.

**Met:** in rare faults.

**Found by:** the simulator's fresh seeds.

Four seeds of 100,000 failed at `806633e`, and again at `eaaf552`. Each had a cause of its own. The three faults of the system have scripts that were seen to fail without the fix.

| Seed | What failed | The cause |
|---|---|---|
| 78067319 | No working leader for 15 s | [A link that hung one way passed its trial](half-hung-link-passes-its-trial.md). |
| 78094306 | No leader for 15 s | [A new controller waited all over for a report](election-waits-twice.md). |
| 78039099 | An address led to the wrong broker | [A broker was admitted after its address was retired](retired-address-admitted.md). |
| 78053579 | No registration within 5 s of a take-over | The check, as follows. |

The voter that took over had been fenced just before the others were lost, and one of those had inherited its floating address. A broker waits for such an heir to give the address up or to be fenced, since the heir
may be adding it at that moment. The fence took 6.3 s, because new voters were seated meanwhile and had to see the silence for themselves, and the broker registered 6 ms later.
No promise gives 5 s for that. The check now allows up to 10 s for the fence, only where the metadata shows that a voter which the run cut off had that address, and counts the 5 s from there.

## Later sweeps

Each fix here has a test that was seen to fail without it.

**Damage brought back a demoted leader** (97002915 at `d6bdc8e`). A leader that heard no metadata had made way for its two restarted followers. The winner found damage, and gave up its standing because another trusted replica
was live. That was the demoted one, which then led for 15 s. There were two causes. A damaged leader took a broker that is demoted for a stall for one that can take over, and no longer does. And the controller did not count the
deposed leader among the replicas that could hold an election, so the rule that a demoted broker makes way did not apply. The script is `damage::damage_in_the_winner_of_an_election_does_not_bring_back_a_demoted_leader`.
If only the demoted broker has the damaged records, the partition still cannot vouch for a follower that lacks them until that broker is well.

**A voter that had taken over waited for the heir of its address** (98021578 at `d6bdc8e`). After a take-over every survivor needs a snapshot, and all ask the one voter, which limits its answers. The seed had lowered that limit
to 2 KB a second. The heir's turn came last, so for 5 s it did not learn that it was to give the address up. A broker now always answers the pulls of a former holder of its own address. The script is
`floating::a_voter_that_takes_over_answers_the_address_holder_of_its_address_before_the_other_survivors`. The other survivors still wait their turn.

**An alarm for records that could be read again** (97015435 at `d6bdc8e`). We had taken it for an alarm that closes late, but only an operator closes an alarm. The run made the reads of a single
copy fail five times in 20 s, and made them crawl or hang in between. So the broker could not read some records for 17 s, and rightly said so. The run keeps each such fault under 4 s in order to raise no alarm, but does not
keep them apart. The check now excuses that alarm from a broker whose reads the run has troubled for 9 s without a second's break. The script is `damage::short_spells_of_failing_reads_pass_the_audit_although_reads_hang_between_them`. The trace showed two faults of the system, which are mended:

- Once a disk was well, a log's damaged segments were read again one for each half second. A read that succeeds is now followed at once by that of the log's next damage
  (`damage::once_one_segment_can_be_read_again_the_others_are_tried_without_a_pause`).
- An old report of unreadable records overtook a newer one, and raised seven alarms for records that could be read. Reports now bear their sender's clock, and a controller ignores one that is older than the last that it
  heard (`failover::a_report_of_unreadable_records_that_was_overtaken_raises_no_alarm`). A controller that has only just been elected can still believe one.

**An excuse ended a moment before the election** (110000703 at `d6bdc8e`). Both followers of a new partition restarted before they had reached its first epoch, so their reports were blank, and the election rightly
waited for the third replica. That one returned after 18 s and led for 14 ms, which stamped their logs, but fell between two looks of the check. The check then found two witnesses, and counted from the start of the wait.
A log now counts as a witness once it has been seen with a stamp for 15 s, as a broker does once it has been well for so long. The script is `excuses::logs_that_were_blank_are_due_to_elect_only_once_a_leader_has_stamped_them`.

**An override revived a doubt** (7311999 at `4cce615`). Both disks of a partition with two copies counted as restored, and it waited for an operator. We had taken that for a fault of the check, but the first disk had been vouched for before the second went back.
A doubt stays on record until something is about to make its broker's replicas suspects, and is ended then if none is one yet. An override of another partition made one a suspect without that step, so the broker's next run inherited the doubt.
The script is `restores::an_override_revives_no_doubt_about_a_disk_that_was_restored_earlier`.

**A take-over was declined** (95002924, in a working tree that is gone). The seed passes at `d6bdc8e`, so we could not trace it. The refusal is by design, and names the term with which to try again.

## Seed 505849, at `af575cf4`

Large packets to one broker are lost throughout, so its link hangs for 3 s now and then. A partition of two copies that it leads took writes between the hangs, and none that we saw waited 4 s.
The check counts a link as hung for some time after each hang, joins those spells, and finds no working leader for 15 s. Seed 140016101 showed the same, and [the check was changed](../replaced-tests.md#fresh-seeds-after-one-round-the-read-barrier-and-transfers). Such a leader still keeps its partition, whose writes stall for 3 s again and again.

## Seed 140031641

It is [mended](hung-voter-keeps-a-useless-leader.md).

## Seed 150019622, at `c22cd685`

The controller leads a partition of two copies, and the only cut is between it and the other copy. That broker is fenced, and no write can be acknowledged whichever of the two leads.
The check must count one end of a cut as not live, takes the one with the higher id, and then demands that the other lead. That was a fault of the check, which now takes a well controller for the live end in just that case. The script is `excuses::a_controller_that_is_cut_only_from_the_other_copy_may_go_on_leading`.
Our first script passed without the change. A cut alone fences nobody, and the two then take turns at leading every 10 s. The other must have been fenced before.

## Seed 150024700, at `c22cd685`

A leader received no metadata, both its followers restarted, and one of those had a full disk. The leader was demoted, and kept its partitions for 18 s, until it was killed.
We had taken it for [demoted-leader-keeps-it](demoted-leader-keeps-it.md). But a leader makes way for two restarted followers, and a full one did not count, although it reports its log like any other.
It now counts if another serves. The election's own rules are the same. The script is `stalls::a_demoted_leader_makes_way_for_restarted_followers_of_which_one_is_full`.

## A voter that is heard, and hears nothing

Seed 10180, in a working tree with transactions. After a blackout, with `auto.gone.after.ms=3000`, whatever was sent to one voter of five came 30 s late. It never voted, but it went on telling the others whom it missed, so none of them saw an absence.
We first weighed taking a voter for absent when it says that it misses us. But two voters would then each hold the other absent for that very reason, long after the first cause had gone.

Seed 160028644 at `2daa71c8` showed it again, and it is now mended. A voter is absent if it says that it misses *all* the others, while we hear a third. Whoever holds another absent for that does not miss the third, so nobody can hold it absent in turn.
The status names such a voter, and `shoal gone` or the setting excuses it. The model lets any voter be excused, so it is unchanged. The script is `going_on::rebooted_voters_go_on_without_one_that_is_heard_and_hears_nothing`.
A voter that hears some of the others and not all is no more absent than before.

## Seed 180039433, at `6d6a9fe8`

A tiered topic had a retention of 2.3 s. After a blackout, two of a partition's three disks went back, and the third led. The last write came at 70 s, and at 85 s the partition still had records, on a disk or in the store.
Its start had been about 2,200 records behind its end while it was written to. Nothing was lost.

The blackout was beside the point. A sweep lets half a page of objects expire, and comes once a second. That is 128 objects, but the seed had pages of 32 names and objects of 256 bytes, so expiry fell behind the uploads.
Local records that expire take all objects with them, but this log was wholly trimmed. A leader now notes when the tier's end last moved, and once that is older than the retention, all go at once.
The script is `tiers::a_trimmed_partition_expires_at_once_however_many_objects_it_has`. A retention that is shortened only in part still takes a second for each 128 objects of a partition.

## Two stories that ask too much, at `b73894b9`

Neither is changed, so both seeds still fail.

**210033105.** One voter of three was dead, and another had just been restarted. The seed had lowered the wait before a voter is replaced, so the controller began that, gave it up when the voter registered, and proposed anchors again.
The story cut the controller's power 1.5 ms later, and the voters then waited for the dead one. By the trace that is [the documented wait](../../docs/guarantees.md#restarting-a-voter-while-others-are-down) after a power cut amid a change of voters. The story allows for such a change only after its first fault. We have no script for it.

**210036087.** The storm upgraded the founder before it had founded the cluster, which so began at version 10. The old binaries exited and said why, as they should, and the story never upgrades them.

## Seed 210096501, at `11325419`

A leader received no metadata, both its followers restarted, and one of those was fenced for its lost address. A leader makes way only for two, so it stayed for 15 s, until it was fenced itself.
The check failed 0.5 s into the election that followed. It excuses such a leader only if the partition has just one follower, so we took it for a fault of the check. It is [the broker's](demoted-leader-returns-beside-a-fenced-follower.md).

## Three seeds of 10,000, at `55896bb3`

Each was traced there, and has a script that showed it on later code.

| Seed | The cause | |
|---|---|---|
| 770003679 | [A hole before a gap was mended for ever](hole-before-a-gap-is-mended-for-ever.md). | Fixed |
| 770008255 | [Damage stopped a new partition](damage-stops-a-new-partition-of-two-copies.md). | Open |
| 770008831 | [A demoted leader returned](demoted-leader-returns-beside-a-fenced-follower.md). | Open |

## Four seeds from 900000000, at `bcb67db6`

| Seed | The cause | |
|---|---|---|
| 900002427 | [A leader that two followers could not reach stayed](leader-that-two-cannot-reach-stays.md). | Open |
| 900003832 | By its trace, the same hole before a gap. | Fixed |
| 900005878 | The audit of erasure took the journal's copy of a batch for a deleted one, since the segment's was damaged. It now leaves out damaged offsets. | The check's |
| 900007473 | [The retry of an erased batch was refused](retry-of-an-erased-batch-is-refused.md). | Fixed |

## Three seeds from 910000000, at `c9f946a4`

About 8,700 ran. All three replayed at `ba9fd7fc`.

| Seed | The cause | |
|---|---|---|
| 910006749 | A consumer of a mirrored topic was told that it is out of range. Every voter's metadata had gone back to before the topic was tiered, and an alarm said that its uploaded records are not served, [as documented](../../docs/guides/tiered-storage.md). We tried an excuse for those offsets. It had to outlast the turning on of tiering, since the answer stayed for at least 0.5 s more. That was a looser check, so it was taken out, and the seed still fails at that commit. | Open |
| 910008733 | [An empty policy refused DeleteRecords](empty-policy-refuses-delete-records.md). | Fixed |
| 910008752 | A broker that was cut off just before the raise to version 10 answered a transactional InitProducerId with UNSUPPORTED_VERSION, which is final. It now says NOT_COORDINATOR (`producer_ids_never_repeat_and_transactions_are_refused`). Its FindCoordinator still refuses, until it notices that it is cut off. | Fixed for that request |

## Three seeds from 920000000, at `ba9fd7fc`

| Seed | The cause | |
|---|---|---|
| 920000911 | As 910008752: a broker that was cut off 0.3 s before the raise answered InitProducerId. It passes at `fa9bee91`. [FindCoordinator is left](missed-raise-refuses-transactions.md). | Fixed for that request |
| 920005530 | [Two uploads landed after their deleted topic's folder had been listed](upload-outlasts-its-topic.md). The next pass comes after 600 s, and the check allows 90 s. This seed had the default `erasure.deadline.ms`, so the check asked for more than is promised. | Open |
| 920005941 | The same, with one upload, and a deadline of 6 s. | Open |

We first suspected the pulse, and then a failed put that takes effect late. The trace does not show the store's calls, but a debugger did, and it was neither.

A fourth of those 10,000 seeds, 920009295, failed as 910008733 did, and also had an empty `cleanup.policy`. It passes now.

## Seed 5010288 at `2e79289b`

It is mended. No partition had a leader for 15 s after an adoption, though every broker had registered and reported. Nothing was lost.

All messages to broker 1 had been 30 s late for 26 s, while the others restarted many times. Then every broker was restored from a backup and adopted, and broker 1 became the controller.
It went on hearing the dead runs of both other voters. A late message must not displace a registered run, but that guard (`is_replaced`) knows only the runs in the log, and the backup was older than these.
So about ten times a second both voters seemed to have just restarted, and the controller called the roll anew. While decisions are known to be lost, an election waits until 2 s have passed since the last answer, and they never had.

It should end with the late messages, 5 s after the check gave up, but that was not run. It takes messages that outlive a restart of their receiver, and a restore of the whole cluster within their delay.
Now a message of an old term displaces no run that has been heard lately. The test is `late_messages_of_runs_that_the_log_does_not_know_do_not_pass_for_a_blackout`. A voter that comes back with an empty or old disk is so noticed up to 400 ms later, unless it learns of the term first.
To prefer the registered run instead would let the late messages of a dead one shut its successor out. We first took it for [seed 581](../fresh-seeds.md#seed-581-at-6fe36d71) again, since it lowers the same thresholds.

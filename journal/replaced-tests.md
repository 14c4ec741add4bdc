# Tests that were changed or replaced

The house rule is that a failing fault test is answered by fixing the system. A test that is itself wrong may be replaced by one as
strict, and that change is checked apart from the work that needed it. This is the running list of such changes. Add a row whenever
you change what a test does or demands.

An independent check made the tables from the diffs, and not from anybody's list: first between `02ccf13` and `df3c900`, and then, from
"A calm cluster" on, between `a6a1108` and `ca3eda9`. The verdicts there are that check's. The list leaves out changes that only follow a new
field or signature. "Restored" means that the check found the test weaker, made it strict again, and saw it pass.

From "The overhang, and the smallest rounds" on, the authors listed their changes, and an independent check, by reading only, compared that list with the diff
between `77ebcb7` and `419010f` and gave the verdicts. It ran nothing, so there "restored" means only that the code makes the old demand again.
Another independent check, by reading only, did the same between `419010f` and `b05e99b`. It gave the verdicts from "Four races of the fault tests" on, and
revised the three rows that `2976d51` answers. It repeated no failure, so the causes are the authors' accounts.

## Before `02ccf13`

These rows repeat what the older entries say. We read those entries, and did not run the old versions again.

| Test | Change, and why | Verdict |
|---|---|---|
| Damaged segments ([fault tests](fault-tests.md)) | It read once and expected the damage to be found, but the broker rightly answered from memory. It now reads until the damage is named, in every partition. | Stricter |
| Every disk fills | It expected three complaints, but writes stop when the second disk is full. It expects two, and also that all three refuse. | As strict |
| A bit flips | It flipped byte 10,000 of a file that could be shorter. It now takes the middle of such a file, and four new tests damage shared files. | Stricter |
| The rig's router | It delivered packets up to 1.1 s later than a test asked for. The stated weather, load and limits stayed. | As strict as it claimed to be |
| The simulator's load ([simulator](simulator.md)) | It asked for four copies after a drain had left three brokers. It asks for one on each. | As strict |
| `brokers_do_not_die_by_themselves` ([audit](independent-check.md)) | It excuses exit code 1 at a start with no data folder and no byte free to make one. | Weaker, in a case that nothing promises |
| The audit's consumers | One that librdkafka has deadlocked is replaced, and the run says so. One that lives and gets nothing still fails it. | As strict towards the brokers |
| The audit's backups | They count as a pause, since they stop the broker. | As strict |
| The audit's single-shot producer | librdkafka retried with `retries=0`, so Java's took its place. | As strict |
| The audit's acknowledgements without an offset | They were called lost. They are now looked up by name. | As strict |
| The audit's limit for a refusal | It went from 10 s to 5 s. | Stricter |

## Deletion, blank disks, demotion, bounds and anchors

### The simulator's checks and faults

| Test | Change, and why | Verdict |
|---|---|---|
| `has_successor` | Two restarted replicas had to elect within 15 s. A blank one no longer counts as one of the two. | Weaker, as promise 5 requires. But it took the metadata's word that a disk was missing, so a bug there would have excused itself. **Restored:** that word now counts only for a broker whose disk the run has harmed. |
| `has_majority` | A majority is excused if it lacks the anchors, and another voter had returned before they could be lifted. | **Weaker.** A fault within two commits of a voter's return can now stop the controller where it did not before. [The guarantees](../docs/guarantees.md#restarting-a-voter-while-others-are-down) say so, and a planted bug that never lifts anchors is caught by another check. |
| `is_gone` | A leader whose jobs hang or crawl now counts as gone. | Stricter |
| The fault "full disk" | A reserve would have hidden it, so it takes the reserve away too. | As strict |
| `a_wal_overwrite_that_finds_no_room_waits_for_some`, `a_voter_that_missed_the_growth_from_two_to_three_cannot_win_with_a_wiped_one` | Their text did not change, but the new reserve gave room to the write that each story needs to fail. | Weaker without a sign. **Restored:** both take the reserve away. |
| The producer | It gives up on the error for an evicted producer, and only after a flood has lowered the budget. | **Weaker:** this refusal cannot be retried, and after a flood the check does not ask whether it was needed. The guarantees state the limit. A script demands that a steady producer is spared. |
| The producer | It accepts INVALID_TIMESTAMP once two clocks have been wrong, or the only one. | As strict: one wrong clock among several excuses nothing. |
| Early deletion | Any wrong clock used to excuse it. Now only two that agree do. Backfills and tombstones are new, and get 1.5 s of slack. | Stricter |
| Retention of most topics | It was off, and is now mostly an hour or a week, under clocks that jump by days. | Stricter |
| `heal` | It left every wall clock wrong, and now leaves one. | A milder end to the run, but all that is promised. The storm still has several. |
| A broker's exit | One that was drained, and stayed silent until it was forgotten, may exit and is started again. | As strict: only a new fault gets there. |
| Reassignments and new topics | They keep at least `min.insync.replicas` copies, which seeds did not set before. | As strict |
| `survivors` | It demanded that records be served which only a removed replica still held. They must now be served or set aside. | The check was wrong, and is right now. |
| The simulated group member | It did not repeat its subscription after a lost answer. | The client was wrong. As strict. |

### Scripts, models and unit tests

| Test | Change, and why | Verdict |
|---|---|---|
| `two_reports_elect_by_stamp_before_length` | Two reports now wait a second for a third member that is up, and its stamps needed epochs that had begun. | As strict: the same replica wins, and the wait is asserted. |
| `a_single_copy_that_fell_behind_its_arrival_survives_a_cancelled_move` | It asked any broker, which could be the one that it had paused. It asks B. | As strict |
| `a_cluster_that_only_one_founder_had_stored_is_adopted_by_the_others` | A hung write could still reach the disk as the power failed, against the story's premise. Those two disks are now wiped. | As strict: no assertion changed. |
| `a_leader_does_not_resign_in_favour_of_a_demoted_follower` | The whole disk hangs, where only the write-ahead log did. | As strict. We ran the old form: a checkpoint stores the write after 2 s, so the refusal that the story needs rightly never comes. |
| `a_slow_rebuild_ends_although_tombstones_expire_all_the_while` | It only demanded that a throttled rebuild end within 120 s. The rebuild now outlasts several purges, and must never start over. | Stricter in what matters, though it has only the 600 s of any script. |
| `evidence_elects_a_successor_in_one_term_and_a_few_round_trips` | A seed failed when the random numbers shifted. The election was mended, and the test went from 1,000 seeds to 5,000. | Stricter. An independent check, by reading only, found that the first 1,000 seeds, the 100 ms and the one term all stayed, and that the fix is in the election. |
| `made_up_producer_ids_take_bounded_room` | It moved to the store, and went from 150,000 givers of ids to 10,000 under a small budget. | Weaker: nothing reached the limit of 16,384 givers any more. **Restored** as a unit test beside that limit. |
| `a_disk_with_no_room_at_all_can_start_and_be_freed_by_deleting`, `shared_files_go_with_their_last_user_even_from_a_full_disk` | Their text did not change, but the reserve now gave them room. | Weaker without a sign. **Restored:** both take the reserve away. |
| `a_full_disk_promises_nothing_until_there_is_room_again` | It takes the reserve away. | As strict |
| The store's rig, and its tests of retention, compaction and damage | The store no longer deletes by itself, so the rig acts as a leader without followers. | As strict: no assertion changed. |
| The store's twin | It expects up to ten batches to be recognised at a new leader, and forty in all. It was five and twenty. | Stricter |
| `a_floor_only_rises` | A floor now has an epoch. | Stricter |
| `partitions_that_refuse_writes` | A partition with a full copy that it cannot spare now counts as refusing. | The old text was wrong. |
| The failure detector's world | A hung disk is demoted, where it was fenced, and either counts as a verdict. The fault tests of hung disks did not change. | As strict |
| The quorum's ledger | It skips the alarm of a take-over, which is no decision of the test's. | As strict |
| The replicas' model | A damaged copy may go on following, a trusted member may stay unheard, and disks may be replaced. | Stricter: it has more steps, and the same properties. |
| The voters' model | With anchors, a disk counts as forgetful until every candidate that it voted for has stood down. | A narrower assumption, for anchors only. The guarantees state it, and the counter-example is kept. |
| The formats' checksums, the folder's version, the transcript of `status` | The formats changed. | As strict |
| The fuzzers' 512 MB | It is counted for each thread, and each input also has limits that follow its size. | Stricter |
| Six planted bugs | They follow the lines that moved. | The same bugs |

### Real processes

All but the first were new, and were changed after they had first been committed.

| Test | Change, and why | Verdict |
|---|---|---|
| `a_full_disk_refuses_hands_over_still_starts_and_recovers` | The disk is filled after the test has seen that the broker leads, and no longer before, when it could have handed over already. | Stricter: the 15 s now include the filling. |
| `a_topic_that_four_of_five_voters_have_forgotten_is_set_aside` | Two old and two empty voters now wait for the fifth, which a new test demands. This one has three old and one empty, and the same assertions. | As strict, says an independent check, by reading only. The old story needed an election that is now rightly refused. Four voters still forget the topic, no assertion changed, and `two_old_and_two_empty_voters_wait_for_the_fifth` demands that the old layout keeps its topic. |
| `two_missing_logs_folders_wait_for_the_third_copy_under_load`, `two_disks_that_are_mounted_again_over_newer_folders_wait_for_the_third_copy` | On a starved machine the third copy was out of the ISR at the blackout, and the cluster rightly waited for the other two. `min.insync.replicas=3` now keeps it in. | The test was wrong. Its demands are the same, elections ignore that setting, and `two_empty_disks_wait_for_the_third_copy` has the default. |
| `full_cluster` | A restart freed real room, so the disks were not full. They are filled again at every look. | The test was wrong. It is now harsher. |
| `groups` | A member now leaves only after the group has found its returned coordinator, since librdkafka says only once that it leaves. | The timing changed, for the client's sake. A member that leaves as the coordinator moves is left to the simulator. |
| `writer_overtakes_bombs` | The bombs grew, but the writer had to get two writes through where it had been three, and 30 connections of 20 bombs became 100 of one. | Weaker. **Restored:** three writes, and both crowds. |
| `idle_connections_keep_little_in_fetch_sessions` | The requests grew, and a closed connection was accepted for any of them. | It could have passed with no session at all. **Restored:** the shorter names must be answered. |
| Two tests in `useless` | They passed on the old code with a delay of 2.5 s, and now use 1.2 s. | Stricter |

## The short wait for one silent machine

| Test | Change, and why | Verdict |
|---|---|---|
| `the_rack_shortcut_needs_the_setting_several_machines_and_two_other_racks` | Its rack of one machine runs with `machine.shortcut.enable` off, since that machine now gets the short wait. | As strict about the rack's rule. A new test has the same layout with the default. |
| `anything_less_certain_is_fenced_after_the_long_wait` | It runs with that setting off. New tests demand the long wait of a stalled process or disk, and the short one after a power cut. | Weaker: cuts, one rack and 300 brokers no longer ran with the default. **Restored** for the upper limit, and for condemning nobody else. The lower limit is given up on purpose: a machine that is frozen or cut off for 2 s can now lose its leaderships. |

## Shedding load, and freeing clients

These two are older than `a6a1108`. An independent check found them missing from this list.

| Test | Change, and why | Verdict |
|---|---|---|
| `what_was_produced_before_a_hang_up_still_goes_in` (`e360cd6`) | It demanded that two writes which want answers go in after their client has hung up. A broker now drops those, since under a flood they are sent again anyway. `writes_whose_answers_nobody_will_hear_are_dropped` demands that, and the old steps and assertions are kept for `acks=0`. | **A behaviour was given up,** and the test was turned round to match. No promise covered it, since such a write was never acknowledged, and [the guarantees](../docs/guarantees.md) state it. For `acks=0` it is as strict. |
| `a_client_that_reached_the_wrong_broker_is_told_to_start_over` (`3a67152`) | It demanded REBOOTSTRAP_REQUIRED for a client that meant another broker, which [made Java consumers throw](telling-clients.md). It now demands that such a client is served for 990 ms and hung up on by 1,000, and that one of another cluster gets the error. | As strict about a different behaviour, in which we depart from Kafka, as [compatibility](../docs/reference/compatibility.md) says. It did not show that a client of the right broker is left alone. **Restored:** that one stays connected. |

## A calm cluster

A reaction within tens of milliseconds is no longer asked for, since it [cost more than it gained](calm.md). These are in the simulator's `slow_brokers` unless another place is named.

| Test | Change, and why | Verdict |
|---|---|---|
| `a_broker_that_stays_slow_in_any_way_is_routed_around` | A stop of 40 ms in every 440, a disk 15 ms slower and a delay of 8 ms moved to a new test, which demands that nothing happens. | The requirement is reversed. |
| The two tests of a 2 s stall | A partition that the stalled broker follows may wait 600 ms, where it was 100 ms. If that broker is the controller, it must be out of those ISRs in 1.1 s, and the wait had no limit at all. | Weaker, as the new requirement allows, but the wait needed a limit. **Restored:** 1.6 s for the controller. It takes 1.03 s among nine brokers, and 1.51 s among three, where the producer times out and then asks the stalled broker who leads. |
| `stalls::when_every_disk_crawls_nobody_is_demoted_or_fenced` | It asked that every duty be `Serving`, which a lagging broker's then was. It now asks that every broker may lead. | As strict. |
| `a_broker_with_a_slow_disk_is_named_and_relieved_until_it_recovers` (faults) | `/readyz` must now say 200 while the broker is slow, so the recovery is seen in `shoal status`. | The requirement is reversed. |
| `a_flapping_broker_is_vouched_for_ever_later` (membership) | Its world now writes the lapses into the record, where the witness counted them. | The same demands. |
| The planted bug `lagging-controller-stays` | Removed, with the rule that it broke. | Justified. The limits of the stall now hold the slower rule. |
| `calm::but_one_whose_every_answer_is_late_is_not`, and the planted bug `steady-delay-is-missed` | They demanded that a broker with 50 ms of delay be demoted among peers that take 25 ms. Both came with a rule, and were removed with it, since it demoted healthy hosts near saturation. | **Weaker, and not restored.** We ran the old script, and it fails: that broker is not demoted within its 8 s. Among prompt peers 50 ms is still found. |
| The planted bugs `common-slowness-is-blamed`, `hot-partition-is-passed-round` and `lagging-follower-leaves-one-copy` | They follow their rules into other files. The first is now caught by `nor_when_they_are_in_different_racks`, since a slow rack has a rule of its own. | The same bugs, and each is caught. |
| The slow controller, the return of leadership, the hot partition, the slow rack | Delays of 8 and 20 ms became 50 and 60 ms, and stops of 60 ms became 110 ms. | The same demands, of a fault that writers feel. The new requirement justifies it. |

## Fresh seeds, and bugs that were missed

[fresh-seeds](fresh-seeds.md) has the reasons.

| Test | Change, and why | Verdict |
|---|---|---|
| `settle` | It also waits until every voter is trusted, and fails if one never is. | Stricter. An outage no longer begins while a voter is suspect, when the promises allow a wait. |
| `check_admission` | The admitted run must have added its address, and the route must lead to its machine. It was that run's `add` which had to be the last. | As strict about where clients are sent. Stricter after a `remove`, and an unwell hook no longer excuses it. |
| The check for a spinning thread | A turn in which a coordinator loads a piece of its log counts as work. | Weaker: a coordinator could load for ever. **Restored:** loading counts for no more turns in a row than the broker has records. |
| Early deletion, and INVALID_TIMESTAMP | Two wrong clocks excused them. It now takes a majority of the fewest voters that any broker has known of. | Stricter |
| The controller's `check_change` | A forced election raises the epoch by 10,000, and every other still by one. | As strict |

## Mistakes with floating addresses

| Test | Change, and why | Verdict |
|---|---|---|
| The simulator's check of the 15 s | When floating addresses came, it was turned off for every broker while any hook had a fault, and for 30 s after. That was not listed here. Now a broker is excused as a successor, and never as a voter, only while it does not serve at its address and the reason is its own hook, a former holder's running job, or an address that is in use. A leader without its address counts as gone. | Stricter than at `a6a1108`, and it [found a bug](floating-addresses.md#an-operators-mistakes) in its first 1,500 seeds. It is still weaker than before floating addresses, by that excuse. |
| The simulator's check that one image follows from another | A registration could not change within a run. Now it may lose its floating address, if the broker is not live. | As strict, but for what `shoal retire-address` does. |
| The simulator's check that addresses are in place | A retired address must be on no machine, where it had to be with an heir. A broker that exits because its address was retired is started again. | The same for every other address. |
| `a_live_brokers_address_is_given_to_no_other_but_a_dead_ones_is` | It is now `an_address_is_given_to_another_broker_only_once_it_has_been_retired`. | The second half is reversed, on purpose. |
| `a_proxy_frees_every_client_of_a_dead_rack_…` | It is now `a_reloaded_proxy_frees_…`, and reloads HAProxy before the loss. | Stricter: without `hard-stop-after`, clients waited up to 60 s. |
| `polls_are_short_for_five_seconds_…` | A consumer that names topics by name is answered every 10 ms, and not every 50. One that uses ids now stands for the 50. | As strict. |
| `a_dead_racks_clients_are_reset_…` | The reset may now be reported by the write, and not only by the read after it. One run failed at a load average of 100, just after the heirs had added the addresses. Its message was not kept, so this race with the tickle is the cause that we inferred. | Slightly weaker, and changed on a guess: a reset that leaked from the dying machine would have passed too. **Restored:** a write may report the reset only if an heir has the address. |
| The fault tests' hook | It failed if it saw the cluster's secret, and now if it sees any of the broker's variables. | Stricter. |

## An operator in the simulator

[settings-in-force](settings-in-force.md) has the reasons.

| Test | Change, and why | Verdict |
|---|---|---|
| The excuses for a missing record | They went by a topic's configs at its creation. They now go by any one set that was in force, with the ages and sizes of its time. | Stricter in that `min.compaction.lag.ms` counts, and every replica's start is judged ten times a second. But weaker in that the configs were now the metadata's word, so one that was lost or made up excused itself. **Restored:** each must be a value that the operator sent. |
| The excuse of `retention.bytes` | It reckoned 85 bytes on top of a record's padding, and a batch of one short record in LZ4 is larger. A limit of 97 bytes showed that. A batch now counts for its true size if that is more. | **Weaker** by a codec's framing, which the broker rightly counts. The check was wrong. |
| `audit_retention` | Its time begins anew if a late request changes the retention. | The same where nothing is changed |
| The check of commits | An offset may be gone if its group was deleted, or if it had outlived an `offsets.retention.minutes` in force. | **Weaker** for those two, as the new commands require. A deleted group must stay deleted. The excuse of expiry does not ask whether the group still had members, which it should. |
| `come_to_rest` | It ignores partitions that were added after the group was made. | The same for all others |
| `Survivors` | It leaves out records that an operator had asked to delete, or that retention had rightly taken. | The same in a disaster, which deletes none |
| The end of a storm | An operator lowers any `min.insync.replicas` that exceeds a partition's copies, since the storm may now raise it so far. | Weaker: it would also have hidden copies that the brokers dropped. **Restored:** only a minimum that the operator has changed is lowered. |
| The mix of faults | Nine new kinds share the draw, and one seed in 25 is about crowded disks alone. CI still runs 2,000. | More kinds, each older one about a fifth less often |
| The rigs of the store's and the API's tests | One passes on the word to compact, and the other answers echoes. | No assertion changed. |
| `records_and_images_keep_their_bytes` | `Record::Echoed` is gone, and the format is raised. | As strict |

## Room on disks

| Test | Change, and why | Verdict |
|---|---|---|
| The store's `age_deletes_only_what_is_old_and_committed` | With a high watermark of 30 inside an expired segment, it expects a log start of 30, where it was 24. That is how [a full follower gets room](room.md#reading-from-full-disks). | As strict: nothing young or uncommitted may go. |
| The simulator's check of the 15 s | A broker that has used up a disk with a size is not well, just as one whose disk a fault has filled. No disk had a size before. | Too wide: it took the broker's word, and excused it as a voter too, whose disk is another. **Restored:** it is excused only as a successor, and only once it has used half of its room. Without any excuse at least five seeds of 8,000 fail. In the one that we traced, a full broker did not take over from a leader whose reads hung. |
| The controller's make-believe cluster | Its brokers report their disks, since no move begins without that. | No assertion changed. |
| A power cut of a disk that has a size | Files that were removed stay removed, since they could otherwise outgrow the disk. | **Milder** in the fifth of seeds that have such disks. The others still bring files back. |
| `expect_readable`, and the end of a crowded run | They demand no latest offset and no room from retention, if a restarted follower cannot store its leader's last batch. | New checks, with an excuse for **a known fault** that [the guarantees](../docs/guarantees.md) state. It goes by the store's own word about room. |
| The scripts in `full_disks` | Their story changed twice while they were written, from three replicas to two, and to batches that share no file. | The same demands, of a narrower story. The seeds of crowded disks have three replicas. |

## One scheduler

[scheduler](scheduler.md) has the reasons.

| Test | Change, and why | Verdict |
|---|---|---|
| `a_user_gets_one_slice_of_a_turn_however_many_connections_it_has`, `a_connection_that_takes_a_whole_slice_rests_and_then_goes_on`, `a_user_does_not_escape_its_rests_by_connecting_again` | Slices and rests are gone. The scheduler's tests of time ask the same on a clock that they move: equal shares, a turn that ends with one long visit, a quarter of the thread for long visits, and a debt that outlasts a connection. | Stricter, but no longer over real sockets, lent or not. The tests in `hostile` attack real processes. |
| `a_newcomer_gets_past_a_costly_crowd_from_its_own_address` | It demanded that a new connection pass half of 20 costly ones of its own address. It may now wait for one visit to each. | **Weaker, and not restored.** It waits for all 20. The old rule served the newest first in every other turn, which a queue in order of arrival cannot do. Only another tenant, or a connection that is known to be light, passes them, as [security](../docs/guides/security.md) says. |
| `a_client_keeps_its_place_however_much_it_sends`, and the two tests of the parse pool's line | They moved to the fair queue and the scheduler. | As strict |
| The model of shedding | It drives the whole scheduler, with the setting on. `shedding_ends_with_the_flood` no longer counts those who gave up, since its sockets cannot hang up; `writes_whose_answers_nobody_will_hear_are_dropped` does. | The limits are unchanged. |
| `a_replica_built_after_a_deletion_recognises_the_retry_of_a_deleted_batch`, `the_retry_of_an_evicted_producer_is_refused_and_that_of_a_steady_one_recognised` | Their producers hung up before the broker had read the write, which a real broker drops. They now hang up while a follower syncs. | As strict |
| `producers_take_turns_when_room_is_short_and_others_do_not_wait` | The modest producer had to be second, and may now be first, since it is light once it has been connected for a moment. | As strict about its wait |
| `writes_that_wait_in_line_are_not_lost_with_the_power` | It turns shedding on, and its greedy load begins just as the disks slow down, from 60 producers instead of 12 so that they keep their rate. It used to rely on slow disks being taken for a flood, which they no longer are. | The same demands: writes wait and light ones pass when the power goes. The change is justified. With shedding on, we ran the old load seven times, and five times nobody was held, so the fault never came. |
| `a_crowd_of_producers_on_slow_disks_loses_nothing_with_the_power` | It needs over 64 sockets to be ready after a pause, and did nothing to make sure that so many producers had come back since the blackout. A hundred more connections now send a request during the pause. | Weaker: requests that write nothing could now make the socket threads count, and the failure's cause was only inferred. **Restored:** those connections are gone, and the test waits until the broker has 150, of a crowd of 200. |
| `librdkafka_is_held_to_its_quotas` | It counted bytes for a fixed 12 s, in which one batch of up to 500 kB is 21% of the quota. It now measures from the end of one pause to the end of another, with the same limit of 10%. | As strict, and no longer a matter of chance |
| The 15 s check | A leader that stuttered in step with the inspections was paused at each, and passed for gone although it ran 45% of the time. One that has run for over half of the 100 ms between two inspections now counts as it would have if the inspection had fallen then. | As strict about a leader that is stopped. A run of 51 to 99 ms now always starts the 15 s anew, where it did so by chance. |
| Four planted bugs of the old queues | `a-called-producer-stays-in-line`, `each-connection-gets-a-slice`, `light-producers-wait-in-line` and `the-line-counts-requests` became `a-called-producer-waits-again`, `time-hardly-counts-against-a-tenant`, `light-connections-wait-like-the-rest` and `room-is-shared-by-requests`. | The same bugs, and each is caught. |
| The planted bug `a-slow-follower-is-shed-for-ever` | The rule that it broke is gone. It now makes the window smaller than what was carried before. | Another bug with the same harm, and it is caught. |
| `a_broker_stays_busy_until_its_use_of_the_cpu_has_clearly_fallen` | The second, lower limit for lending sockets is gone, and the test now demands that only the last window counts. | A behaviour was given up, which nothing promised. No test shows that lending does not flap. |

## Starved voters, and counters that wrap

[starved-voters](starved-voters.md) and [endurance](endurance.md) have the reasons.

| Test | Change, and why | Verdict |
|---|---|---|
| `elections_do_not_put_off_a_rebuild` | It provoked five elections by pausing each new controller for 1.5 s, which a successor now outlasts. The controller is also cut off for the first 180 ms of each pause. | As strict: the same times and assertions, which include the five elections. |
| `check_succession` | A partition's version must grow, now counted round the wrap that some seeds cross. | As strict |
| `Ownership::join` | A group's generation must not go back. Those above 2³⁰ now come before those below, since some seeds start there and wrap. | As strict |
| `script` | Its limit of 600 s leaves out time that the script skips. | The same for every script that skips none |
| The 15 s check, and starvation | A broker whose control thread is starved is not well, however mild that is. | The same for every earlier fault. Only the scripts in `starvation` hold starved voters to the 15 s. |

## Three tests that need a real rate

`a_crowd_of_producers…`, `work_gathers_for_longer…` and `a_broker_that_leads_all_the_traffic…` failed in two runs of the whole suite on a busy machine, at
load averages of 150 and 280. Each time a broker never entered the mode that the story is about, and no promise was broken. Making the crowd's 200 producers alone took 15 s.
They passed at once when run apart. No other fault test now runs beside them. Their limits, loads and assertions are the same, but they no longer meet a starved processor by chance.

An independent check read `60c482f`, but ran nothing and did not see the logs of those failures. It confirms that each test only gained a lock. The first two were wrong
to take a rate for granted, since they wait for a mode before they do their harm. In the third the relief is itself what is tested, so only the account above says that
the load was too low and the balancer was not at fault. The demands are as strict, but **the conditions are weaker, and not restored:** no test now aims at these modes on a
starved processor, and the other tests have lost three heavy neighbours. That the three passed when run apart does not show why they failed.

## Sweeps after the merge

[fresh-seeds](fresh-seeds.md#after-seven-changes-were-merged) has the reasons. The verdicts are those of an independent check, which read `e119c07` to `0f9a7c1` and ran nothing.

| Test | Change, and why | Verdict |
|---|---|---|
| The threshold "bytes of a round" | Its lowest value is 32 KB, and was 2 KB, at which a follower could not keep up with a few producers. | **Weaker,** until [it was put back](#the-overhang-and-the-smallest-rounds). A workload was eased after a seed had failed. It was wrong to demand progress in 90 s at a size that no broker uses, and the limits are the same. But lowered rounds were 2 to 16 KB and are now 32 to 256 KB, so the checks of safety also lost the rounds that end after every small batch. The cause is not fully shown: no writes came in the 90 s that failed, while the new script has producers that go on writing. |
| `a_slow_rebuild_ends_although_tombstones_expire_all_the_while` | It relied on one batch a round. Its rebuild is now slowed by the throttle and by larger records, and must last over 20 s. | As strict. The old story lost its slowness with the threshold. The rebuild must still never start over, and that it outlasts many purges is now asserted. Its author saw it fail when a purge does not wait for the follower, which the check did not repeat. |
| `expect_addresses_in_place` | An address is not in place while a faulty job of its owner still runs. | The check was wrong, since the audit is for a healed cluster and a fault was still at work. It is as strict: the 60 s are the same, and the wait goes by the fault that the run made, not by a broker's word. What follows it begins later, and so no longer meets a hanging hook by chance. No script retells seed 888. |
| The storm | It has two new faults. A lingering fault comes in 20% of the seeds instead of 15%, withheld metadata is likelier and aims at a leader that is not the controller, and a disaster forgets a whole topic more often. The check found one more change: that disaster creates a second topic, whose records are waived, in 80% of its runs instead of 50%. | No seed is excused anything new, and the storm is wider on the whole, but **it is weaker in two places.** While another broker leads something, metadata is no longer withheld for long from the controller, or from a broker that leads nothing. Old metadata that already knows the topic comes in 30% of those disasters instead of 60%. The other faults are only a little rarer. The same seed now tells another story, so a pass of the seeds that failed proves nothing. |

The check found no other change to a test in those commits. Four tests are new, and a helper function in `sharing.rs` gained a parameter and kept its old value.
`e119c07` also narrows [the guarantees](../docs/guarantees.md), which now leave out a disk from a time when its broker was the only voter. No check gained an excuse for that.

Later, `963e34f` made `settle` also wait until no anchors are left, within the same 90 s. An independent check, by reading only, found that the old check was wrong.
It could begin an outage, and demand a controller, in the two commits for which [the guarantees](../docs/guarantees.md#restarting-a-voter-while-others-are-down) already
allowed a wait. The new `settle` is stricter about how a run ends, since anchors that are never lifted now fail it, and a new script kills a former anchor as soon as the cluster has settled.
But **it is weaker in two places.** An outage is skipped without a sign if the cluster has not settled in 20 s, and the brokers' own word about anchors can now cause that.
So anchors that are lifted far too late, but before the audit's 90 s are over, now cancel the outage that could have exposed them. Also, no fault that directly follows `settle`
falls in those two commits any more, so the checks of safety no longer meet that moment there. The storm's faults can still fall in it. The check did not replay seed 9105430.
Both weaknesses [have since been mended](#the-lone-voter-and-checks-that-were-made-strict-again), as have those of the storm above.

## A fourth test that needs a real rate

`a_cluster_that_fills_its_own_disks…` failed in three of five runs of the whole suite, all beside other work. It writes one batch at a time until the disks are full, which takes 39
rounds and 3 s when it runs alone. In the suite a round took 1.7 s, so after its 60 s it had made 36, and status rightly said that no disk was full. It now has the machine to itself too,
with the same limits, load and assertions. We did not find out whether the shared disk or the cores made those writes so slow, nor whether they were as slow at `a6a1108`.

An independent check, by reading only, looked at `3b6ff17` and at the output of two of the failures. It confirms that the test only gained a lock. Both runs made 36 rounds and kept
going until the limit. That is at most 81 MiB of values for 128 MiB of room, and no broker's log speaks of a full disk. The check did not see the 39 rounds of a run alone.
The test was wrong to count the filling against the 60 s in which status must speak, since that takes a rate for granted and so it failed before its fault had come.
The demands are as strict, but **the conditions are weaker, and not restored:** brokers no longer fill their own disks and recover beside the other fault tests, and those have lost a heavy neighbour.
The lock also leaves the flaw in place, since other work on the machine can still use up the 60 s. Bounding the filling by acknowledged bytes, and timing status from the first refusal, would mend it
without a lock. The test also ignores the errors of its writes, and nothing explains why they were over twenty times slower, so **a fault of the brokers under contention is not ruled out.**
This test and the three before it [now run beside the others again](#the-four-lone-tests-back-beside-the-others).

## The overhang, and the smallest rounds

[room](room.md#the-overhang) and [fresh-seeds](fresh-seeds.md#after-seven-changes-were-merged) have the reasons.

| Test | Change, and why | Verdict |
|---|---|---|
| The threshold "bytes of a round" | Its lowest value is 2 KB again. Rounds that do not empty the backlog grow, after 16 of each size, so a long catching up does not keep to single batches as it once did. The two scripts that ask for the lowest value now get 2 KB. | The workload is restored, and the system was changed to bear it. The checks of safety meet rounds of one batch again, though only for the first 16 rounds of a backlog. |
| The runs on disks that fill | They ended early where a restarted replica had no room for its leader's last records. They now demand there too that a shorter retention brings writes back. The latest offset is still excused in that case. | It is stricter, since an early end has become a demand. |
| The scripts of `full_disks` | Their setting up is split into functions that the new scripts share. The steps are the same. | They are as strict. |
| The tests of `storage` that call `past_producers` | It is now `producers_before`, and is given the log's start. | They are as strict. |
| The planted bugs `retention-waits-for-the-whole-segment` and `floor-covers-later-epochs` | They follow their lines. The first now also keeps a follower from skipping, which would otherwise free the segment. | Each still plants its old fault. The first now plants two at once, so catching it no longer shows that the scripts would catch either alone. |

## The lone voter, and checks that were made strict again

| Test | Change, and why | Verdict |
|---|---|---|
| Metadata that is withheld for long | It is two faults. One strikes any victim as it first did, the controller too, and the other aims at a leader that is not the controller. A lingering fault comes in 23% of the seeds instead of 20%, so that none of the others is rarer. | The lost cases are restored, and the newer one is kept. |
| The disaster | It comes in 25% of the seeds instead of 20%. A fifth of them forget the topic. The rest are drawn as they first were: 60% of the old metadata knows the topic, and half make a second one. A late mount is as likely as before. | It is restored. The first mix comes in 20% of the seeds again, and the forgotten topic comes on top of it. |
| `settle` | Anchors must be gone 2 s after all else is well, where they had 90 s. The planted bug `anchors-are-lifted-late` is for that. | It is stricter. The 2 s start again only while something else is amiss, and the 90 s still bound the whole. |
| The outage | Anchors no longer count towards the 20 s after which it is skipped. Each skip is counted in the tally, with its reason, and the outage itself is a mark. | It is restored, since anchors can no longer cancel it. A cluster that is slow to settle for another reason still skips it, but that now shows. |
| The storm | A new fault cuts the power of an anchor within 20 ms of another voter's return, which is the moment that `settle` now waits out. Another brings back the disk of a lone voter. | It is stricter, and meets the moment that had been lost. |
| The check of commits | An offset may have expired only if no member was seen in its group for as long. The planted bug `offsets-expire-despite-members` is for that. | It is stricter. The excuse is narrower, and goes by what the run's own members saw. |
| `a_voter_whose_old_disk_says_that_it_is_alone_does_not_stand_against_a_controller` | It gets its lone voter by drains, since slow founders no longer leave one. Its demand is the same. The roll call now stops that voter too, so `a_lone_voter_that_knows_of_nobody_listens_while_it_hears_of_a_controller` was added for the listening alone. | The old way to a lone voter is gone on purpose, so the story had to change. Together the two tests are as strict, though the listening alone is now tried only in the quorum's own world. |
| The controller's test world | When it restarts broker 0 it tells the controller, as a broker does. The controller no longer infers that from its own registration. | It is as strict. The world follows what a broker does, and no assertion changed. |

These excuses of the simulator are as they were: a majority that lacks its anchors, an evicted producer after a flood, and a broker without its floating address.

## Floods of every request, and the rest of the operator

| Test | Change, and why | Verdict |
|---|---|---|
| The mix of faults | Two new kinds share the draw. The weight of a flood of requests rose from 3 to 5, and that of a forced leader from 1 to 2. Four floods in ten use only the four old kinds of request, and 40% of seeds have logins. | It is wider, and a little thinner. Floods of only the four old kinds have a weight of 2 where they had 3, and every other fault is slightly rarer. The same seed now tells another story, so a pass of an old seed proves nothing. |
| The fault "leader forced" | It waived its own topic, and all false alarms, before it asked. Now it also strikes the load's partitions, and waives one partition and the false alarms only once the override has taken effect. The audit leaves that partition out. | It is stricter in that asking excuses nothing, but **it is weaker in two places.** A partition of the load, which used to be checked to the end, can now be given up. And the waiver goes by the controller's own alarm and a new epoch, without a look at whether the partition had a leader. So an override that wrongly deposed a leader would excuse itself. |
| The simulator's producer and subscriber | On a partition of which nothing is promised, the producer gives up after a refusal for good, where it used to retry, and the subscriber need not reach the end. | The old demands were wrong for a partition that has lost records on purpose. But **the new ones are weaker than they need be:** they hold for every waived topic, and nothing demands that a new producer and subscriber get on after a forced election in the storm. |
| The operator's take-over, which is new | It failed in about one try in eight when late messages made the broker decline, as it should. It is now repeated in that case alone. | The first version was wrong, since a broker that has just heard of a controller must decline. But **the second is weaker.** The excuse is the broker's own belief in a controller or a later term, and not a late message that the run delivered. Only the 360 s of the whole story bound the repeats, where the one try had 15 s. The wait for the survivors to miss the controller also grew from 15 to 90 s, which was not listed. A broker that never takes over, or does so without an alarm, still fails. |
| The operator's chores | They no longer make a user, which is now a fault of its own. | They are as strict, and the new fault checks more. |
| The load's quota | One that is still in force when the storm ends is lifted then, like those of the storm. It used to run out its 1 to 5 s. | It is slightly easier, by at most 5 s of a quota within a limit of 90 s. No check of safety changed. |

## A flood that was no flood

`writes_that_wait_in_line_are_not_lost_with_the_power` failed once on a quiet machine, since no broker held a producer back. It delayed each journal write by 250 ms, just after its greedy
producers began. A delay bounds no throughput, so nothing queued, and a broker is meant to hold nobody back for it. The test passed because
[the window mismeasured bursts](scheduler.md#a-second-round), and because the load usually began too shortly before the delay to be taken for the usual one. It now limits each journal to 3 MB a second before the
greedy producers offer 6. The loads, limits and checks are the same, and it also demands that a producer is in line just before the power is cut. Its journals no longer have the fixed delay.

An independent check, by reading only, agrees that the old test was wrong. It needed brokers to hold producers back for a mere delay, which they are meant not to do, and a new test of
the scheduler's model now forbids that once the load is the usual one. The new test is as strict: its fault makes a real queue, and it demands one more thing. It does not see whether a producer still waits at the very moment of the cut.
The check did not repeat the failure, so its cause is the author's account.

Two checks in `api/tests/api/produce.rs` expect REQUEST_TIMED_OUT for a young gap in a sequence, where they expected NOT_ENOUGH_REPLICAS, since that answer was changed on purpose.
They are as strict, since each still demands one exact code.

## The rules of a calm cluster that had no proof

| Test | Change, and why | Verdict |
|---|---|---|
| `a_hot_spot_that_keeps_moving_is_soon_chased_only_rarely` | It also demands that the budget is never spent. Without that it passed with the balancer's growing patience switched off. | It is stricter. |

## The four lone tests, back beside the others

[fault-tests](fault-tests.md#a-process-for-each-test) has the cause and the runs.

| Test | Change, and why | Verdict |
|---|---|---|
| Every fault test | It runs in a process of its own, since one test's forks stopped the routers and loads of all. Looking at a machine's addresses takes no fork. Limits, loads and assertions are the same. | It is as strict. The parent demands both success and "1 passed", so a name that matches no test fails. A test can pass without its story in one new way: if the parent gets its namespaces and the child does not, the child's notice of a skip goes into captured output. With `CI=true`, which `.ci/run` now sets, that fails. |
| `a_crowd_of_producers…`, `work_gathers_for_longer…` | They run beside the others again, and are otherwise unchanged. They still need a real rate. | Their conditions are restored. They are not shown to be dependable: the whole suite failed five to eight tests in each of its last three runs, all on an overloaded machine. |
| `a_cluster_that_fills_its_own_disks…` | It runs beside the others again. The filling is bounded by acknowledged bytes, which must not pass the disks' room. Status has its 60 s from the last round in which every write was acknowledged, and no longer from the first write. Every refusal must now be retriable. | The old test was wrong to time the filling, and the new one is as strict. The 60 s start again only after nine acknowledged writes, and the disks' room allows at most 57 such rounds. The bound on bytes and the check of refusals are new demands. |
| `a_broker_that_leads_all_the_traffic…` | It runs beside the others again. Its load lasts as long as the story, on larger disks, where it used to end after 45 s. It then failed once, at a load average of 350, while two of its brokers lagged in turn. The 60 s for relief now start again whenever clients see a copy out of sync, or under three quarters of the load committed in 2 s. It fails after 280 s in any case. Since `2976d51` those 60 s only pause for such a sample, and do not start again. | Its limit was changed after it failed, and the first form let one slow sample forgive all the time before it. The pause mends that, since only the slow sample itself is forgiven. It is fair that relief is not owed while the other brokers lag. But **it is still weaker than the original.** The clock also pauses if the pressed broker or the balancer causes the lag, or if a request for an offset fails, and nothing confines the pause to a busy machine. A cluster that is slow in four samples of five passes with relief after 270 s, where the limit was 60 s. |
| `old_records_are_deleted_and_offsets_go_on` | It had not failed, but demanded records of a read that could end after their 5 s of retention. Now every read that ends within those 5 s must find them all, and the end offset is checked. On a machine where no read is that quick, it sees only the offsets and the expiry. Since `2976d51` it first reads the records under a long retention, and only then shortens that to 5 s. | The old test had a race, and its first replacement could pass without ever reading a record. **It is restored:** both rounds must now read exactly their records, however slow the machine is, and it is stricter about offsets and the second expiry. Deletion that comes too early under the short retention is seen only by a read that ends within 5 s of the write, which no form of this test could better. |

## Changes that were not listed

An independent check, by reading only, found these between `77ebcb7` and `419010f`.

| Test | Change, and why | Verdict |
|---|---|---|
| `strangers_at_thousands_of_addresses_do_not_hold_up_a_login` | It came in `2f97554`, and demanded logins within 1 s on real processes beside a flood from 2,000 addresses. The longest logins of three runs took [1.4, 4.0 and 1.6 s](scheduler.md#logins). It was removed in `3855b00`, whose message does not say so. It came back in `2976d51`, marked `#[ignore]` as a measure of speed for a release build on a quiet machine. | The removal broke the rule, and **the test is only partly restored.** Its body and its limit are the same as before, but neither the suite nor CI runs it, so it can fail nothing. Nothing shows that it was wrong. The scheduler was changed to meet it, but no run on real processes is recorded since, so its last known result is a failure. The two tests in the scheduler's model have no sockets, parsing or passwords, and the newer one lets the flood run for 20 s before it logs in, where this one waits 1 s. The missed goal is among the known faults, though that entry now names only floods that connect anew, which no run has justified. |
| The excuse for lost decisions | After a take-over that lacked the last decisions, the check of one order of metadata begins anew, and every topic is waived. | It is needed, and goes by what the run destroyed. Topics are also waived in 30% of the take-overs that lack no decision, since the lost voters' disks are wiped there too. The check of survivors still applies. |
| Three tests in `deletion.rs`, and one each in `floating.rs`, `room.rs`, `costs.rs` and `liveness.rs` | They also check alerts, status or readiness. | They are stricter. |
| The scheduler's model | It can answer in bursts, and gather work for a sync. | The old tests use neither, and are as strict. |

## Four races of the fault tests

[fault-tests](fault-tests.md#failures-that-were-traced-afterwards) has the causes.

| Test | Change, and why | Verdict |
|---|---|---|
| Every read of the probe | It uses version 12 of Fetch, which is never nudged, so that it still need excuse no error. The load alone now reads by topic id. | The old test was wrong, since it forbade an error that the broker gives on purpose, and only to fetches by id. The new one is as strict about errors, gaps and promptness. It is narrower in that no probe now shows what a fetch by id gets from a last replica, a damaged segment or a full disk. Reading by id and allowing one nudge for each connection would keep that. |
| The five tests that damage segments | They wait for a checkpoint that has left a segment of every partition, and not just for the first. | The old tests were wrong, since they could demand that damage be found in a partition that had no file to damage. The new ones are stricter, since every partition is now damaged, and no limit or assertion changed. |
| `all_that_was_acknowledged_is_read_from_disks…` | A leader that cannot be reached is tried again within the same minute, as one that refused the read already was. | The old test was wrong, since a broker that has just been started may be named before it listens. The new one demands the same records within the same minute. It now also forgives a refused connection before the restart, where the cause does not apply, but a leader that stays unreachable still fails it. |
| `thousands_of_dead_clients…` | Its 2 s begin once the broker has accepted every connection. The 10 s for the resets are the same. | **It is not shown that the old test was wrong.** Its timing was changed after a failure whose cause was inferred and not reproduced, and a late heir would explain that failure too. The new wait fits the test's story, which is about clients that are on the list, and all 100 resets are still due in 10 s, so a late heir still fails it. It is weaker in that a broker now has a minute to accept 3,100 connections, where it had about 2 s. |
| The documented differences from Kafka | Three answers to a gap in a sequence are REQUEST_TIMED_OUT, and not NOT_ENOUGH_REPLICAS, since that was changed on purpose. | They are as strict, since each still names one exact code. |

## The audit's check of overdue writes

| Test | Change, and why | Verdict |
|---|---|---|
| `overdue_writes_time_out` ([audit](independent-check.md#the-pass-after-the-work-on-full-disks-and-lone-voters)) | On its first run it counted a killed and fenced replica as in sync. It now leaves out one that the run harmed and that Metadata no longer lists among the brokers. | The old check was wrong, since a leader whose only other in-sync replica is fenced does have too few. The new one is as strict as it can fairly be, since the excuse needs both a fault of the run and the broker's absence from Metadata. It is a little wide, since any kind of fault counts, and so does an absence up to 2 s after the answer. **The one recorded run does not test it.** That record has no lists of brokers, so every harmed replica was excused, and only five of 14 cases remained. |
| The audit's schedule | An independent check found this change, which was not listed here. Two long faults with restarts on full disks join the cycle, which now has six turns and not four. | It is wider, and thinner. Cut-off replicas come in a third of the turns and not half, and a slow leader in a sixth and not a quarter. The long spell of full disks without a restart, which `full_disks_serve_reads` needs, moved from the second turn to the sixth, so a short run may not reach it. The new check of restarts covers much of that, but can demand less after a blackout. An old seed now draws another schedule. |

## Admissions after lost decisions

[fresh-seeds](fresh-seeds.md#after-seven-more) has the seeds.

| Check | Change, and why | Verdict |
|---|---|---|
| The simulator's check of admissions | After decisions were lost, it took a run whose fence was forgotten for newly admitted. It now passes over a run that it has checked before, in the images of the abandoned history and the first of the new one. A take-over without the lost disks must now end with every address in place. | The old check was wrong, since it demanded something of an admission that no entry had made. The new one is as strict but for one image: a real second admission of the same run is passed over if it comes in the first image of the new history. The excuse applies only after the run itself has lost decisions, and never to a new run. The demand that the addresses end in place is new, and stricter. |

## Other changes after `419010f`

An independent check, by reading only, found these in the diff.

| Test | Change, and why | Verdict |
|---|---|---|
| The simulator's settings | Four seeds in five turn on `starved.controller.replacement.enable`, which is off by default. | No check was eased, but **only one seed in five now runs the default,** in which the fault of seed 20021210 remains. So a sweep finds that fault a fifth as often, and its rate of failures flatters the default. The new draw also shifts those after it, so an old seed may tell another story, and its pass proves nothing. |
| The planted bug `moves-ignore-the-room` | It follows the line that changed. | It plants the same bug. |

## A copy that the run took away

An independent check, by reading only, found that in seeds 21001178 and 21007003 the system kept its promises. The run took away the only copy's disk 12.7 s and 11.6 s after a move,
which is past the 10 s for which a removed replica is kept, and the loss was reported. So [the check was wrong](fresh-seeds.md#after-seven-more). But it found the first replacement (`1b3fd97`)
weaker in three ways: it overlooked copies on other replicas, could drop the demand for an alarm, and excused a deletion before the 10 s. The second replacement is only for a partition of one copy
and always demands the alarm. **In that one case it still excuses an early deletion.**

## A start that keeps what it cannot use

| Check | Change | Why |
|---|---|---|
| The simulator: a broker must start (`world/machine.rs`) | It may fail to, if the run has damaged its logs and the error is a lack of room. | A start [no longer erases](bugs/damage-destroys-the-rest.md) what it has no room to keep. Healing starts it again, and then it must. |
| The simulator's clients (`clients/routing.rs`), and so `a_stall_moves_no_leader_and_the_partitions_that_it_follows_soon_do_without_it` | After a broker has not answered who leads, a client asks another. No limit or seed has changed. | The script allows a producer one question to the stalled broker, but its client drew each broker at random and could draw that one twice. With other dice a write so waited 1.99 s, though its partition had done without that broker after 1.04 s. |

An independent check judged both, by reading.

- **The start is weaker.** It excuses a broker that a full disk keeps down, which [P36](../lab/promises.md#availability) forbids, and the simulator used to forbid.
  The old demand could be met only by erasing what may be the last copy (P7), so the change is accepted as a cost of that fix. The excuse is tied to what the run
  did, but is wider than its reason: it holds for any damage to that disk, also long mended, and does not ask whether the start had anything to keep.
  The audit has no such excuse.
- **The clients are as strict.** The script's limit had room for one question to the stalled broker, and so measured the client's dice. Every demand on a broker
  is the same, and a partition must still do without the stalled one in the same time. The change reaches every script and seed, whose clients now recover a little sooner.

## Logins

| Test | Change, and why | Verdict |
|---|---|---|
| `login::guessers_are_checked_slowly_and_do_not_keep_another_address_waiting` | It demanded that an honest address wait out a guesser's 50 ms, which is [the lock-out](bugs/plain-lock-out.md). It now demands that it does not wait, and that the guesser still does. | As strict, by an independent check's reading. |
| The transcript `access.txt` | A new user is listed with one mechanism where it had two, since the second [kept an old password alive](bugs/old-password-stays.md). Two more commands show both. | As strict, by the same. |
| The planted bug `compaction-drops-the-last-value` | It follows the line that changed. | The same bug. |
| The helper `scram` of `api/tests/api/login.rs` | It lets 50 ms pass before it reads the verdict, since [a wrong proof delays the next](bugs/guessing-not-slowed.md). | As strict: other tests demand that a right proof is answered at once. |
| `login::scram_guesses_are_checked_slowly` | It was expected to fail, and demanded that not all of twenty guesses be judged at once. It now demands one in 50 ms. | Stricter. |
| The planted bug `new-coordinator-forgets-offsets` | It follows the line that changed. | The same bug. |
| `limits::many_groups_leave_room_for_a_small_one` | It is still expected to fail, and now makes all its groups as one user, where it had no logins. | The same demand. |
| `hostile::strangers_at_thousands_of_addresses_do_not_hold_up_a_login` | It [demands a second of work](bugs/login-test-is-weaker.md) beside its 4 s. | Stricter. |

## The starved controller

| Test | Change, and why | Verdict |
|---|---|---|
| The simulator's settings, and `a_controller_that_alone_is_too_starved_to_fence_is_replaced` | They no longer set `starved.controller.replacement.enable`, [which is gone](bugs/starved-controller.md). | As strict, by an independent check, by reading only: no demand changed. The replacement is now always on, where a fifth of the seeds ran without it. |

## Steady tests

[steady-tests](steady-tests.md) has the causes and the runs. An independent check read these changes, ran the tests of bombs with the planted bug, and agreed with the verdicts. It judged the last
form of the test of logins, which it had asked for, and the row about the fence, by reading only.

| Test | Change, and why | Verdict |
|---|---|---|
| `nor_do_bombs_on_many_connections`, and the two other tests of bombs | The writer began after the first connection's answer, which may be the 70th of all. It now begins after the first answer on any. | As strict: the limit is the same. It catches the planted bug `bombs-are-parsed-on-the-data-thread`. |
| Every read of the probe | It reads by topic id again, where it allows one nudge, and then by name, where it allows none. | **Restored.** |
| `the_last_replica_serves_reads…` | It reads again and again for 3 s, so that it meets the nudge in every run. | Stricter. It catches the planted bug `every-fetch-is-nudged`. |
| `without_a_controller_majority…` | Before the kill it waits until the voter that it kills is in the topic's ISR. | As strict: that was the story's premise. |
| The two tests of racks in `failover` | They first wait for five voters. Of four, one rack has two, and then nothing is promised. | As strict |
| The blackouts of `blank_disks` | The side topic `one-more` gets `min.insync.replicas=3`, as the load's has. | As strict: no demand changed. |
| `thousands_of_dead_clients…` | It no longer waits for the broker to accept the connections. | **Restored** to its form at `a6a1108`. |
| `a_broker_that_leads_all_the_traffic…` | The 60 s for relief no longer pause. The load still lasts as long as the story. | **Restored** |
| `all_that_was_acknowledged_is_read_from_disks…` | A leader that cannot be reached is forgiven only after the restart. | **Restored** |
| `strangers_at_thousands_of_addresses_do_not_hold_up_a_login` | It is no longer ignored, but has the 4 s of the other floods, where it had 1 s. | Weaker than its first form. The 1 s is now demanded in the simulator, [in work and not in time](bugs/login-test-is-weaker.md). |
| `a_machine_without_power_gets_the_short_wait…` | It looked for the fence in one broker's log, but only the controller logs events. It now asks that broker for the events. | As strict: the words are the same. |
| The operator's take-over, in the simulator | The run waits until no packet of the lost voters is under way. The survivors then have 15 s to miss the controller, and one try of 5 s must succeed. | **Restored:** no belief of a broker excuses anything. |
| The three tests of `stock_clients` | Each runs beside no other story. Their limit times some 170 clients of other people's libraries, which wait for cores too. | Limits and loads are the same. They no longer show those clients on a saturated machine, where [they do miss the limit](steady-tests.md#runs). |
| Property tests | Their seed is fixed, unless `cargo xtask fresh` gives another. | CI tries as many inputs, but always the same. |
| Fuzzing in CI | 15 s of libFuzzer gave way to 29,300 fixed variations of the seeds. | **CI explores less,** on purpose. `cargo xtask fresh` fuzzes for a minute. |

## Damage is mended in place

| Test | Why it was wrong | What it demands now |
|---|---|---|
| `going_on::a_damaged_copy_takes_writes_while_the_third_is_down…` | It demanded that a damaged copy stay suspect while the third is down, which was [the bug](bugs/damaged-copy-cannot-lead.md). | It is two scripts in `damage.rs`. One damages the same record on the leader too, and makes the old demands for ten times as long. The other demands the mend. |
| `damage::a_bit_flips_while_another_broker_is_down` (faults) | It waited for `shoal status` to show a state that now lasts a moment. | It waits for the broker's log to name the damage, demands writes within the same time, and also a mend before the third returns. |
| `set_aside::damage_costs_only_the_rest_of_its_segment` | It allowed the loss of [sound batches](bugs/set-aside-stops-at-damage.md). | Every sound batch is in the file, and the damaged bytes are kept. |

An independent check, by reading only, found the first as strict, and the third stricter. The second is as strict about writes and stricter about the mend, but **weaker in one way:**
it no longer demands that `shoal status` says that writes depend on a damaged copy. Only a unit test of the status has those words now.

The mark "a damaged copy goes on following" went, since only a log that cannot be mended still gets there.

## Elections that wait for a disk

The verdicts are those of an independent check, by reading only.

| Test | Change, and why | Verdict |
|---|---|---|
| `losses::a_single_copy_that_comes_back_blank_…` (faults) | It demanded that the copy goes on from offset 0 with an alarm, which is [the bug](bugs/single-copy-unmounted.md). It now demands a wait, no alarm once the disk is back, and an alarm after `force-leader`. | The old test demanded the bug. This one is no weaker than the new rule needs. |
| `deletion::an_old_delete_records_spares_what_is_written_after_a_single_copy_lost_its_disk` (faults) | An operator forces the leader after the wipe. Its demands are the same. | As strict |
| The simulator's checks of a new leader and of progress | They no longer demand a leader from a blank single copy, or from one restarted copy of two in sync [while a partition is widened](bugs/election-while-widening.md). Both elections lost records. | **Weaker** about availability in those two states, and no weaker than the new rule needs. In the first the excuse still counts only if the run has harmed that disk. |
| The simulator's check of false alarms | **It is weaker** in runs with a take-over, where it now allows an alarm for a log that was set aside. [Such a log used to be destroyed unseen](bugs/old-replica-after-take-over.md). It already allowed that after a forced leader. Every record must still be served. | **Weaker.** Its first form excused such an alarm in any run in which a broker was given `--take-over`. Now only one that follows the take-over's own alarm is excused, but for the rest of the run and for any log. [False alarms](bugs/false-loss-alarms.md) are listed as a bug. |
| The simulator's check of survivors | It is stricter: what a single copy still held must now be served too. | Stricter |
| The planted bug `loss-of-a-single-copy-is-silent` | Its alarm is gone with the election that raised it. `blank-single-copy-elects` plants that election. | The old one has no line left to change. The new one plants the old behaviour. |
| `two_reports_elect_by_stamp_before_length` and `any_two_replicas_that_outlive_a_blackout_recover` (the controller's) | [The wait for a third report](bugs/two-old-disks-outvote.md) is 5 s, and was 1 s or none. They wait that long, and the second now also demands the wait. The scripts that hold the 15 s are as they were. | They follow the new wait, and the second demands more. That an election comes sooner than 5 s is no longer demanded. |

## Held names

The verdicts are those of an independent check, by reading only.

| Test | Change, and why | Verdict |
|---|---|---|
| `admin::a_topic_made_again_is_another_topic` (controller) | A replica now reports the deletion before the topic is made again, since the name is held until then. It demands the same. | As strict |
| `format.rs` (metadata) | It has the new kind of record, and the image's new checksum. | As strict |
| `only_a_batch_that_may_be_an_evicted_one_is_refused…` (storage) | It demanded that an evicted producer's old batch be taken in the next epoch, which is [the bug](bugs/evicted-retry-stored-twice.md). It now demands a refusal in ten epochs, and that the eleventh, or a later date, be taken. | As strict |
| The simulator's `settle` | It also waits until no name is held, within the same limit. | Stricter |

## Admin requests wait for an echo

A broker that is cut off or behind no longer passes an admin request on, so two scripts must reach their danger another way.

| Test | Change, and why | Verdict |
|---|---|---|
| `cleanup::a_deletion_does_not_make_a_deposed_leaders_tail_pass_for_written` | The leader's metadata begins to be late only when its echo is on its way. The assertions are the same. | As strict, by an independent check's reading. |
| `voters::a_tail_that_only_a_dead_controller_held_…` | The entry that only the cut-off controller holds is the creation of the groups' topic, which needs no echo. The assertions are the same. | As strict, by an independent check's reading. But neither form asserts that the tail arose. |
| `full_disks::if_both_restart_too_soon_the_follower_skips_…` | The write that must not fit has 200 records, not 50. Their sizes are random, and the script failed to reach its danger with 3 of 8 seeds. It now does with 16 of 16. | As strict, by an independent check's reading. |
| `admin::a_list_config_is_appended_to_and_subtracted_from` | It demands that the edit is passed on. The resulting lists are demanded of the controller, in `warrants::a_list_is_edited_…`. | As strict, by an independent check's reading. The item that is there already is appended in that test too. Subtracting the last item was left out, and has been put back there. |

## The followers' word, and the long wait for one machine

The verdicts are those of an independent check, by reading only.

| Test | Change, and why | Verdict |
|---|---|---|
| `anything_less_certain_is_fenced_after_the_long_wait`, `the_rack_shortcut_needs_…` | The lower limit of 2.9 s [applies to the default again](bugs/frozen-machine-loses-leaders.md). | **Restored.** The default has 2.9 to 5.5 s, and the short wait keeps its 0.39 to 5.5 s. |
| The tests of the short wait for one machine, in `verdicts.rs` and `failover.rs` | They turn it on. The tests that demand calm of the witnesses run both with it and without. Seven seeds in ten still have it on. Other scripts and fault tests now run without it, with the same limits. | As strict about what each test demands, and the limits are harder to meet without the short wait. But of the tests on real processes only one still has it on, so only the simulator and `verdicts.rs` would show it fencing a healthy broker. |
| `going_on::while_one_voter_of_three_has_no_power_…` (faults) | It demands that a crash waits, which is now so only [for 15 s](bugs/crash-beside-silent-voter.md). It sets that wait to an hour, and demands the same. | No assertion changed, but **it covers less:** it no longer runs with the default. Only scripts show a crash on either side of the default wait. |
| `full_disks::write_in_vain` | A write of 50 records or more must not fit, but their sizes are random, and one did. They now have a least size. The assertions are the same. | As strict. It is a change of workload, but one that makes the story's premise certain. |
| `old_age::retries_are_recognised_while_a_producers_sequence_wraps` | Its four batches had to reach the leader within 50 ms of attempts that each hang up at once. It now goes on until they have. The assertions are the same. | As strict. The 50 ms were the story's premise, and no demand. |
| The simulator's clients | `force_leader` asks a broker that runs, since a script failed by asking one without power. A client asks no silent broker for the leader again until another has answered, since a script's limit of 3 s failed twice after the cluster had named new leaders in 0.3 s. | The first is as strict. The second keeps every limit, but is **a little weaker:** a client was changed after a script had failed, for the second time. The limits of all scripts now hold only for a client that remembers which brokers were silent, and [stock clients may not](bugs/stock-clients-wait-a-minute.md). |
| `open_bugs::slow_voters_demote_nobody` | It was expected to fail at the demand that a dead leader is replaced. When that held for its seed, it got a further demand: that the dead broker is fenced. It then ran eight seeds, with the remark that the followers' word gets through now and then. Since `98b8f07` it runs one, and makes only the second demand. | **Weaker.** It still shows the open bug. But no test now demands that a dead leader is replaced while all voters are starved, so that part of the fix is not shown, and must not be relied on. **Restored** after this verdict: it makes both demands again, for one seed. |
| The planted bug `stranded-leader-never-resigns` | It now makes the controller ignore both kinds of word, since either would hide the lack of the other. | It is a wider bug than before, and so easier to catch. It no longer shows that the leader's own resignation is needed. **Restored** after this verdict: it takes out only the leader's own word again. Two new scripts of `lost_leaders` fail with it, since the old ones no longer did. |

## Cuts in the seeds, and starved voters

| Test | Change, and why | Verdict |
|---|---|---|
| `open_bugs::slow_voters_demote_nobody` | Its story holds, and is now `starvation::starved_voters_replace_and_fence_a_dead_leader`, for eight seeds. The name has a new story, for what is left. | Stricter, by an independent check's reading: the demands are the same. |
| The simulator's check of a new leader | A cut of UDP no longer excuses a wait, and a leader whose links hang at large packets counts as gone. | Stricter, by an independent check's reading. |

## Other changes since `a1e97be`

An independent check, by reading only, found these in the diff, where no row had them, and gave the verdicts.

| Test | Change | Verdict |
|---|---|---|
| The simulator's check of synced copies | It ends the failing reads on its own copy of the disk. | As strict |
| The simulator's check of a new leader | A leader counts as gone if it can open no connection to any peer, where it had to be cut from all. | The same for the old cuts, and it covers a cut of TCP. A leader that loses only large packets or UDP is left to scripts. |
| The simulator's settings | They draw `silent.voter.wait.ms` only from its default upwards. | The setting is new, but the range keeps seeds away from [an open bug](bugs/long-silent-voter-cannot-stand-in.md) that a shorter wait would show them. A script is expected to fail for it. |
| The simulator's exits and starts | A twin may exit if the run gave it another's id, and a broker if the run reverted its machine. A disk that has lost nothing must keep its id. | Each excuse is tied to a new fault of the run, and the new demand is stricter. |
| The API's rig, and `large_answers_that_had_to_wait…` | The rig answers echoes, and the test demands more. | As strict, and stricter |
| The property test of balancing by load | It lost its own fixed seed, and takes the one that all property tests get in CI. | As many inputs, but other ones. |
| The case `nobody-demotes` | Its flood is heavier. It failed on any broker's demotion, and now fails if the flooded broker is demoted or lags. A new controller still fails it. | **A little weaker,** since the demotion of another broker now passes. **Restored** after this verdict: any broker's demotion fails it again. |
| The case `plain-lock-out` | Each guess is another password, since a repeated one is now refused from memory. | As strict: otherwise it would no longer reach the queue. |
| The audit | A check without cases fails the run. A write that the library refuses at once is recorded as failed. It has more checks. | Stricter |

## The eleven checks that were made weaker

[The first check](past-verdicts.md#checks-that-were-made-weaker-and-stay-so) named eleven. This is their state at `835c4c2`, by an independent check, by reading only.
One is as strict as it was. The others keep an excuse, and for two of those a part of what it hides is not listed as a bug.

| Check | State | Is the excuse sound? | What it hides |
|---|---|---|---|
| `check-excuses-lost-anchors` | Unchanged | The wait is needed for safety. But the excuse takes the brokers' own word for who the anchors are. `settle` limits that, since anchors must be gone 2 s after all else is well. | [anchors-window](bugs/anchors-window.md), [stop-during-change-of-voters](bugs/stop-during-change-of-voters.md) |
| `check-excuses-blank-successor` | Wider: it now also excuses a blank single copy, and one restarted copy of two. | Yes. A blank copy is no evidence, and the excuse needs a disk that the run has harmed. | [wiped-plus-dead-stops](bugs/wiped-plus-dead-stops.md). The two new waits are the stated costs of [single-copy-unmounted](bugs/single-copy-unmounted.md) and [election-while-widening](bugs/election-while-widening.md). |
| `check-excuses-evictions` | Narrowed since: a batch that is surely new must not be refused. | Only in part. Once the run has lowered the budget, nothing asks whether an eviction was needed. Scripts and the store's tests demand that steady producers are spared. | [forged-producers](bugs/forged-producers.md), [evicted-retry-stored-twice](bugs/evicted-retry-stored-twice.md) |
| `check-heals-clocks` | A run still ends with one wrong clock. Early deletion is excused only by wrong clocks at a majority of the voters, and no longer by any two. | Yes. No broker can tell such a majority from the truth. | [clocks-wrong-together](bugs/clocks-wrong-together.md) |
| `check-accepts-set-aside` | The excuse is unchanged, but single copies are no longer exempt. | Yes. It needs a disaster beyond the one forgetful disk, and the records must still be in a file. | Not listed: records that only a removed replica held are set aside, and not served. |
| `check-drops-lower-limit` | **Restored:** by default one machine is fenced no sooner than after 2.9 s, and one that is frozen for 2 s not at all. | There is none left for one machine. | Nothing: [frozen-machine-loses-leaders](bugs/frozen-machine-loses-leaders.md) is fixed. A whole rack that is frozen still loses its leaders, [by design](failure-detection.md). |
| `check-narrows-forgetful-voter` | Unchanged | It is a narrower assumption, which [the guarantees](../docs/guarantees.md#5-a-fault-may-cost-time-never-a-right-answer) state, and the model keeps the counter-example. | Not listed by itself: a second disk that forgets while the first one's old vote still counts. [metadata-goes-back](bugs/metadata-goes-back.md) is the nearest. |
| `check-eases-forgotten-topic` | Unchanged. The side topic of the blackouts now has `min.insync.replicas=3` too. | Yes. The old layout now waits, which `two_old_and_two_empty_voters_wait_for_the_fifth` demands, and no assertion changed. | [metadata-goes-back](bugs/metadata-goes-back.md), and for the minimum [wiped-plus-dead-stops](bugs/wiped-plus-dead-stops.md) |
| `check-off-while-hook-unwell` | Narrowed: only a broker that is kept from its own address is excused, and only as a successor. | Yes. It goes by the faults of the run, and no client could reach such a broker. | [broken-hook-stops-brokers](bugs/broken-hook-stops-brokers.md) |
| `audit-excuses-exit` | **Restored** since: any exit that nobody asked for fails the run. | There is none left. | [no-start-without-room](bugs/no-start-without-room.md) |
| `audit-replaces-consumer` | **Restored** since: a deadlock fails `no_consumer_deadlocks`. The consumer is still replaced, so that the other checks have cases. | There is none left. | [librdkafka-deadlock](bugs/librdkafka-deadlock.md) |

## The audit's lone replica, and its schedule

| Test | Change, and why | Verdict |
|---|---|---|
| `a_lone_replica_serves_reads` ([audit](../lab/audit/README.md)) | It took a partition's replicas from the last view of the run, and now takes them from the time of the fault. With seed 620602 it blamed a broker that got its copy only later. | The old check was wrong once copies had moved. The demand is the same, and that record gives 30 cases where it gave 27. Someone who did not write the change agreed, by reading. |
| The audit's schedule | A run of ten minutes or more begins with a stall, a slow broker and two deaths, and a lone round comes early if it would otherwise not be reached. Several runs had failed for a check without cases. | It is wider, and thinner: a run of 15 minutes has about 20 random rounds where it had 25. An old seed now draws another schedule. |
| The storm's `status_tells_what_clients_get` | In its first long runs it called Healthy wrong while a dead broker was drained and had no copy. Such a broker is now excused. | The check was wrong, since P75 speaks of partitions and copies. An independent check found the first excuse too wide, since a drain that was only asked for sufficed. The same answer of status must now show no copy on that broker. |
| The storm's draws | It has one more fault and one more act, and its probes also read old records. The drills do not count towards its minutes. | It is wider. An old seed now draws other waves. |
| The audit's schedule | A run of ten minutes or more begins with a stall, a slow broker and two deaths, and a lone round comes early if it would otherwise not be reached. Several runs had failed for a check without cases. | It is wider, and thinner: a run of 15 minutes has about 20 random rounds where it had 25. An old seed now draws another schedule. The schedule loosens no limit, says an independent check, by reading. The three opening rounds strike a cluster that is well, so they are easier than the random ones that they displace. |
| The storm's draws | It has one more fault and one more act, and its probes also read old records. The drills do not count towards its minutes. | It is wider. An old seed now draws other waves. It is also thinner, says an independent check, by reading the faults alone: half of the kills now keep the machine's memory, and so make no voter a suspect. |
| `audit-excuses-exit` | Unchanged then, and since removed | Yes. It needs a start with no data folder and no free byte. | [no-start-without-room](bugs/no-start-without-room.md) |
| `audit-replaces-consumer` | Unchanged | Yes, towards the brokers. The deadlock is the library's, and a consumer that lives and gets nothing still fails the run. | [librdkafka-deadlock](bugs/librdkafka-deadlock.md) |

## A crowd that missed a broker

| Test | Change, and why | Verdict |
|---|---|---|
| The three tests of `heavy` that bring a crowd | Just before the crowd's topic is made, they wait until every copy is in sync and under its own leader, and no broker is held down. In one failure a broker lagged at that moment, and leaders go only to the fittest, so it presumably led none of the crowd, and rightly never paired its turns. Loads, limits and demands are the same. | An independent check, by reading only, found the old tests wrong, and the new ones as strict. It pointed out that a broker may be held down with its leaders in place, so that wait was added afterwards. |

## Answers to clients

| Test | Change, and why | Verdict |
|---|---|---|
| `members.py`, in both tests of `groups` | It failed on [two races inside librdkafka](bugs/librdkafka-rereads.md). Offset 0 is now committed before the first member joins, and `auto.offset.reset` is `error`, which fails the test. A member may be given one record again: the last that it took before a rebalance, as its next of that partition. | Stricter about the brokers: any reset fails, and so does a committed offset of -1. A broker can make this client go back only by a reset or a truncation, and both are now errors. **Weaker** in that they forgive that one record, and no longer begin without a committed offset. An independent check agreed, by reading. |
| `hang_ups.rs` | Its tests asked for a wait of 2 s behind a request, which is gone. They now demand that the writes go in behind a request that is never answered, and that the connection is closed with no time passing. | Stricter |
| The store's test rig | It begins the life of tombstones when a pass ends, as a leader without followers does. The store used to do that by itself. | As strict for the store, says an independent check, by reading. The rig now does what the store did, and at once, so these tests no longer show that anything begins a tombstone's life. That rests on the simulator's scripts. |
| `heal` (`check-heals-clocks`) | It left one wall clock wrong. It now leaves all that are ahead, and all that are behind unless those are as many as a majority of the voters. A lone broker's is set right, as before. | Stricter than it was, but **not wholly restored.** If every clock that a broker compares is behind, it refuses right timestamps, as Kafka does and the guarantees say. With all left wrong, seeds 830 and 31001221 never took a write. That is the refusing side of [clocks-wrong-together](bugs/clocks-wrong-together.md). An independent check found the second seed. This form is stricter than the last, says an independent check, by reading: it leaves one clock fewer than such a majority behind, and never fewer than one if any was. The seeds' end still hides that bug. |
## Receipts, and moves that verify

The verdicts are those of an independent check, by reading only.

| Test | Change, and why | Verdict |
|---|---|---|
| `damage::a_bit_flips_while_another_broker_is_down` (faults) | It demands again that `shoal status` [tells of the damage](bugs/mended-damage-is-not-shown.md), now with the broker's id. The 15 s count from the earlier finding in the log, and the demand for a mend stays. | Stricter |
| `zeros_in_place_of_the_last_frames_…` (storage) | It was expected to fail. Its writes now ask for receipts, as a single copy's do, and it has more cases and a power cut. | Stricter for a single copy. No test now shows the case without receipts, which elections treat as one old disk. |
| `writes_go_on_when_one_disk_is_wiped_…` (script) | It was expected to fail. It now demands a wait, and writes within 15 s of [the override](bugs/lost-record-strands-new-copies.md). It no longer asks for writes without one. | **Weaker:** it demanded writes without an operator. The bug is listed as only partly fixed. |
| The controller's `World`, `no_copy_leaves_while_…` and `a_move_that_was_changed_…` | Their brokers now say that they have verified their copies, since [a move to fewer waits for that](bugs/unseen-damage-is-a-second-disk.md). The assertions are the same. | As strict |
| The simulator's check that a broker starts | It excuses [a start that cannot read what it must keep](bugs/start-blames-the-write.md), only for that very refusal, and only while the run has both harmed that disk and made its reads fail. | **Weaker,** but tied to the run's faults and to that one refusal. |
| The audit's `brokers_do_not_die_by_themselves` | It no longer excuses [an exit on a full disk](bugs/no-start-without-room.md). | Stricter |
## Two rounds for a write

Every in-sync replica now [knows of an acknowledged record that it is committed](bugs/lone-replica-hides-the-tail.md). Several tests built their danger from the opposite.

| Test | Change, and why | Verdict |
|---|---|---|
| `a_record_that_two_old_disks_have_outvoted_is_set_aside` | It asserted that the last write is set aside with no alarm, which was [the bug](bugs/last-second-cut-without-alarm.md). It demands the alarm. | Stricter |
| `a_disk_that_was_unmounted_during_an_election_keeps_what_the_winner_lacks`, `what_a_leader_lacks_after_a_take_over_is_set_aside`, `what_was_acknowledged_stays_readable_below_the_topics_minimum`, `a_follower_that_has_only_a_new_leaders_high_watermark_is_not_admitted`, `a_write_that_was_committed_after_the_last_append_…` (which was `…acknowledged…`) | Each needs a committed record that a follower does not know to be committed. That can no longer be an acknowledged one, so it is one that a consumer has read. In the second, B is now that follower, where it was the leader. The demands are the same. | As strict: the assertions are the same. |
| The API's `a_new_leader_tells_no_end_until_it_knows_what_was_acknowledged`, `a_commit_waits_a_moment_for_a_new_coordinator_to_load` and `a_coordinator_that_is_loading_sends_a_syncing_member_back_to_join` | Likewise: the network falls silent between the two rounds. The demands are the same. | As strict |
| `read_from_a_leader_that_missed_a_purge` | Its consumer now starts once B leads. With other timing it read from the leader that was stopping, and so tested nothing. | Stricter, says an independent check, by reading, since the read now reaches B. It begins 5 ms after B is elected, and nothing asserts that B has yet to compact by then. |
| `the_last_batch_that_it_takes_leaves_a_twentieth_of_the_disk_to_new_writes` | It pauses before each of the last three of its 80 batches. With other timing, a checkpoint freed 4 MB after the test had set the disk's size, and the test failed because everything fitted. | As strict in what it demands. It is a change of workload that makes the premise certain. |

## Restored disks, and four excuses

| Test | Change, and why | Verdict |
|---|---|---|
| The simulator's check of false alarms | The excuse for logs that are set aside after a take-over is gone, since [its cause is](bugs/false-loss-alarms.md). | Stricter |
| The simulator's excuse at a start | It now also needs a start that, given room, does put something into a `.lost` file. What it hides is [a bug](bugs/damaged-full-disk-stays-down.md). | Stricter |
| `check-accepts-set-aside` | It excused whatever only a replica outside a move's destination held. Now a replica that is still leaving must be served too. What it hides is [a bug](bugs/removed-copy-is-only-set-aside.md). | Stricter for blank disks, says an independent check, by reading. The two new kinds of restored logs demand only what an in-sync copy held, and an alarm only for records that a surviving copy knew to be committed. They also thin the old kinds: blank logs fell from 27% of the disasters to 15%. |
| `check-excuses-blank-successor` | It took the metadata's word that a disk is missing, for any broker that had ever forgotten anything. Now the machine must also be running on another disk than the one named. What it hides is [wiped-plus-dead-stops](bugs/wiped-plus-dead-stops.md). | Stricter, says an independent check, by reading: it excuses nothing that it did not excuse before. |
| `has_successor` | It has a new excuse: no leader is due from two copies whose disks [may both be old](bugs/two-old-disks-outvote.md), or from copies that have all gone back. It needs both the metadata's word and a fault of the run on each of those disks. Nor is one due from copies that the run has all made forget, and that really lack what another knows to be committed. | **Weaker** for two disks that may be old. Its first form also covered disks that had been replaced and rebuilt, which hid a bug. That was mended, and the excuse for a contradicted election added, after this verdict. The second excuse is **weaker** too, says an independent check, by reading, and wider than the controller's rule. It believes the high watermark of any running replica, also one that the controller cannot hear, one that is no more than its log's start, and one whose records an earlier election gave up. A broker that has once forgotten anything counts for the rest of the run. So it would hide an election that waits needlessly in those cases. It hides no loss. It has since been narrowed to registered replicas whose high watermark is beyond their log's start. |
| The seeds' take-over | It waits 100 ms between the arrival of the lost voters' last message and asking whether the survivors miss the controller. In one seed a message that was 24 s late had arrived and not yet been acted on, and the heir rightly declined. The limits are the same. | **A little weaker,** says an independent check, by reading, which did not replay seed 1669. The story already waited for that message, and looked before it was acted on, so the test was wrong. But the survivors then had 15.1 s, so the 100 ms have since been taken off their limit. They are a guess and no condition. It hides no loss. It goes on avoiding a real refusal: a late word of a controller that has died [calls a take-over off](bugs/take-over-declined.md), and the operator must try again. |
| `check_trusted_replicas` | For a while it passed over a machine that a script had reverted with its memory. An independent check found that weaker, and the old check is back. | As it was. With other dice it failed such a script in 4 tries of 30, by looking in the milliseconds before the broker exits. That window is [an open bug](bugs/reverted-machine-stays-trusted.md). |
| `check_succession` | A registration had to stay the same within a run. Its count of frames may now rise, and the doubt about its disk may end. | As strict |
| `losses::the_last_copy_is_set_aside_when_two_old_disks_have_outvoted_it` (faults) | It demanded that the two elect, which is the bug. It demands that they wait, and then forces a leader. The demands on the file and its alarm are the same. | Stricter about the election, with the new `two_restored_disks_wait_for_the_third_copy`, and as strict about the file, says an independent check, by reading. **Weaker** in one way: the records are now set aside after an override, so this test no longer shows that after an election which the controller held by itself. That can still happen. Despite the test's name, no disk outvotes another in it. |
| `deletion::an_old_delete_records_holds_for_a_restored_disk_…` (faults) | Its single copy is now seen to have gone back if the metadata has had the time, which depends on the machine's speed. The test restarts the broker first, so that it always is, and forces a leader. The demands are the same. | As strict about deletion, and **weaker** otherwise, says an independent check, by reading. It demanded that a restored single copy serves again with no operator, which is given up by design. And the added restart takes away the case of a restored disk that nobody notices, which can still happen, and which this test no longer tries. |
## Heirs, and empty voters

A restart of the process [no longer makes a voter a suspect](heirs.md). So that no test of suspects loses its fault, the quorum's world keeps no memos unless a test asks, and the clean stops in `going_on` (scripts and faults) and the voters' restarts in `regressions` clear the machine's memory.

| Test | Change, and why | Verdict |
|---|---|---|
| `going_on::while_one_voter_of_three_has_no_power_…` (faults) | It runs with the default wait again. The crash that must wait now loses its memo too, and one that keeps it must go on. | Stricter, says an independent check, which also finds that the cleared memos keep the other tests' faults. |
| The simulator's settings | They draw `silent.voter.wait.ms` from 0 upwards. A majority that lacks its anchors is excused once the operator has set it, since that is what the setting buys. | The range is restored. The excuse is new and wide, says an independent check: it holds for the whole of a run that sets it, whatever the value. It hides [the price of that setting](bugs/long-silent-voter-cannot-stand-in.md). |
| `check-excuses-lost-anchors` | Otherwise the excuse now also needs a voter that is no anchor to have really exited, by the run's own record. It hides [anchors-outlast-a-return](bugs/anchors-outlast-a-return.md). | Stricter with the default, says an independent check. |
| `check-narrows-forgetful-voter` | The narrower assumption now covers heirs too. It hides [lingering-candidate](bugs/lingering-candidate.md), whose counter-example runs in CI. | As strict for all that was checked before, says an independent check, by reading. The new rows rest on the narrower assumption. |
| The voters' model, and the simulator's next forgetful disk | Neither waits any more for a leader or a candidate that was left behind, since [that bug is fixed](bugs/lingering-candidate.md). | Stricter, says an independent check, by reading. Weaker in that two ignored searches of five voters have grown so much that they were not finished. |
| The simulator's excuse for `silent.voter.wait.ms` | It holds only for a majority that needs a voter which was fenced when the wait in force had passed, and only until the cluster is whole again. | Stricter, says an independent check, by reading. It allows 300 ms and a tenth for its own sampling and for the controller's clock. |
| `open_bugs::clocks_wrong_together` | It restarts the brokers after the leap, and is still expected to fail. Its first form is now a test that passes. | As strict, says an independent check, by reading. |
| `deletion::a_group_that_was_deleted_while_…` (faults) | It passes eight days by setting every clock, which a running broker [now doubts](bugs/clocks-wrong-together.md). It would have passed with no tombstone purged, so it now begins ten days ago and leaps back to the present. | No assertion changed, says an independent check, but on a starved machine a broker may miss the first date, and then purges nothing. **Neither form fails with `follower-skips-a-tombstone` any more,** also with the doubt switched off, and we did not find out since when. `a_key_that_was_deleted_…` still does. |
| `check-eases-forgotten-topic` | Unchanged. The old layout must wait. The new one hides nothing: it is [metadata-goes-back](bugs/metadata-goes-back.md). The rig now restores a voter's log in place, so that voters still cannot tell. | The rig keeps the harder fault, says an independent check, by reading. |
| `two_of_three_voters_come_back_empty_and_wait_for_the_third` (faults) | It demanded that one disk leads two empty voters, which [loses records](bugs/old-voters-come-back.md) if that disk lags. It now demands the wait and its reason, then mounts one disk, and ends as before. | **Weaker about availability,** by design, says an independent check: it ends with two disks where it had one. |
| `a_voter_survives_a_crash_once_another_has_long_been_silent` | It sets the wait that was the default, and has a new name. With the default, the same story [is expected to fail](bugs/reboot-beside-silent-voter.md). | **Weaker for the default,** says an independent check: a reboot beside a voter that had long been silent went on, and now waits. |
| `half_a_year_of_use_…` | It counts the files 4 s later. It had counted them during passes of compaction, so its largest count was a matter of luck. | As strict for a file that is left behind, says an independent check. It no longer bounds short-lived segments. |
## Scripts that leant on their dice, and the rig's routers

[steady-tests](steady-tests.md#the-rig-starved-its-own-brokers) has the runs. An independent check gave the verdicts, by reading, and tried the proxy on real processes.

| Test | Change, and why | Verdict |
|---|---|---|
| Every fault test with a network | Its routers run under `SCHED_RR`, where they had `nice` -20, which took the brokers' share of a busy machine. | As strict: no limit, load or company changed, and the brokers' priority is the usual one. |
| The three tests of `stock_clients` | They still run beside no other story. Beside the others, the clients themselves wait for cores: Sarama's consumers took up to 27 s, and the guide gives 20 s on saturated cores. | **Weaker** than at `a6a1108`, where they ran beside the others and failed 8 times of 15. That condition was wrong for a limit on the clients' own processes, and nothing promises 10 s on saturated cores. But no test now shows the wait there, which is [listed as a bug](bugs/other-clients-wait.md). |
| `a_reloaded_proxy_frees_every_client…` | It also demands that the reload resets an idle connection. | Stricter |
| `shortening_retention_frees_disks…` | Its last write is idempotent. The brokers return to service just then, so the leader may move under it, and its retry was once stored again. | As strict: the same offset is demanded, without a wait. |
| `a_change_of_voters_is_finished…` | The drain goes to a broker that runs, and not to any. | As strict |
| Five moves in the scripts of `damage` | They are asked of A, and not of any broker, which could be one that the script had crashed. | As strict, says an independent check, by reading: no demand or limit changed. In the first of them no broker is down, so the change was not needed there. |
| `placement::nor_does_it_in_a_larger_cluster` | It was expected to fail, and now passes. `nor_does_a_small_topic_after_large_ones` is expected to fail in its place, on a new input. | Stricter, says an independent check, by reading: the old input and its demand are kept, and the new test shows [what is left](bugs/placement-leaves-a-gap.md). |
| `a_forced_leader_gets_no_epoch…` | It wrote twice where it had written once, since a last write raised no alarm. | Weaker, once [that bug](bugs/last-second-cut-without-alarm.md) was fixed. **Restored.** |
| `half_a_year_of_use…` | It compared the greatest count of files in two spans, which swings by three as segments roll. It now does that for all other files, and demands that no file of a segment outlasts three weeks. | Stricter for a file that is left behind, and weaker for a count that grows. **Restored,** as the check asked: every round must have from one to ten files of segments. |
| `two_reports_elect_by_stamp_before_length` | It began its seven epochs by repeating a report of damage, which [no longer does that](bugs/repeated-damage-voids-election.md). The copy now reports its log before each. | As strict, says an independent check, by reading: the last report of damage voids the third copy's report, so the election begins as it did. |
| The model's `RecordDamage` | It begins no epoch for a copy that is not trusted and has not reported, while there is no leader. | Its first form left out the report, and an independent check found it unsafe by reading. It now has the rule that the check asked for, which is the controller's. |
| The simulator's seeds | 6% run on crowded disks, where it was 4%, and most of those upset a rebuild in place of waiting 4 to 16 s. A voter's metadata disk may hang for long. Every disk may fill as a leader dies amid a commit. Four rare faults are likelier. | No check changed. It is wider, and thinner: the plain absence on crowded disks went from 4% of the seeds to 1.8%, and the new faults dilute the others a little. |

## The rest of 100,000 seeds

| Test | Change, and why | Verdict |
|---|---|---|
| The check for a thread that spins | A turn that puts a waiting request off for a millisecond or more [counts as work](bugs/spin-after-a-flood.md). The limit is the same. | Slightly weaker, says an independent check, by reading: a thread that looked at a request in a tight loop, and put it off by a millisecond each time, would pass. A shorter delay is still no work. |
| The registration after a take-over | Its 5 s [count from the fence](bugs/rare-seeds-stall.md) of a lost voter that had the survivor's floating address, if there is one. That fence may take 10 s. | As strict where no lost voter has the address, says an independent check, by reading. Otherwise it allows up to 10 s more, tied to the run. |
| The excuse for an unknown end | It also holds on a disk whose size leaves less than twice the batch that the follower lacks. | **Weaker,** as an independent check confirms by reading, and tied to the disk's real size. It hides those cases of [a known bug](bugs/full-restart-hides-the-tail.md). |
| The check of survivors | It waits until removed replicas have dealt with their logs, and demands that they do so within 12 s. | As strict, with one more demand, says an independent check, by reading. |
| The story of crowded disks | It settles before it lowers the rate of moves, where it did so just afterwards. The limit is the same. | As strict, says an independent check, by reading. No story now begins amid slow moves. |
| The pinned seeds 78064033 and 78067319 | Scripts retell them, and pass. | The first script has the seed's 3,000 waiting requests under the same check for a spinning thread, and is as strict. The second has a row of its own below. (An independent check, by reading.) |
| `damage_always_ends_the_epoch` | It demanded an epoch for a second copy of one report, which is [the bug](bugs/repeated-damage-voids-election.md). It now demands none for that, and one for the report of a copy that is not trusted once anything else has changed. | As strict but for the second copy, says an independent check, by reading. |
| `a_damaged_copy_that_hears_no_metadata_ends_only_one_epoch` | It was expected to fail, and now passes unchanged. | As strict |
## Leftovers and lineages

| Test | Change, and why | Verdict |
|---|---|---|
| `has_successor` | Its excuse for copies that have all forgotten what another knows to be committed now also looks at the log of a removed replica, since [elections hear that](bugs/live-copy-is-not-asked.md). It still needs a fault of the run on each of those disks. | As strict in a run without removed logs, says an independent check, by reading. The excuse is wider by just the evidence that elections now hear. |
| `a_log_that_has_missed_many_elections_is_doubted_no_further_than_they_call_for` | It was expected to fail. It now demands the exact offset for the alarm, and lets the log [set aside more](bugs/false-loss-alarms.md). It has 29 elections, and had 9. | As strict for the alarm, and weaker for what is set aside, says the same check. |
| `losses::a_copy_that_was_rebuilt_elsewhere_is_set_aside_if_the_others_have_been_lost_since` | It demanded that an override pass over a removed copy that was up, which was [the bug](bugs/removed-copy-is-only-set-aside.md). That broker now starts just after the override. Every demand is the same. | As strict in what it demands, says an independent check, by reading. It is a change of timing: the old order is now `an_override_falls_back_on_a_copy_that_was_just_removed`, with the opposite outcome. |
| `records_and_images_keep_their_bytes` | A lineage has a new encoding, and there is a new kind of record. `a_lineage_of_an_earlier_format_is_read` holds the old bytes. | As strict, says the same check. |
## Two more scripts that leant on their dice

| Test | What changed | Is it as strict? |
|---|---|---|
| `a_broker_puts_a_lost_address_back…` | It waits until no address is being added before it takes the interfaces away. A job that is running then fails, which is rightly an event. | Its demands and limits are the same. |
| `a_machine_that_is_reverted_with_its_memory_restarts…` | The broker restarts once before the story. The simulator makes a reverted memory from the disks. With some dice those named the run and not yet the topic, which no real memory would. | Its demands and limits are the same. |
An independent check read both changes, and found every demand and limit as it was. The first script no longer meets an interface that goes while a hook runs. In the second, the reverted run is one that the disks do not name.

## Tombstones, evictions and records that were given up

| Test | Change, and why | Verdict |
|---|---|---|
| The pinned seed 78023879 | A test of the store has its name and its story. | As strict, says an independent check, by reading. |
| The simulator's check of values whose tombstones are purged | It [asked too much](bugs/compacted-value-returns.md). It now allows such a value only if the next record of that key on the serving replica's disk lies beyond every purge. With `promise-to-compact-is-not-kept` planted, the old and the new check fail the same 11 of seeds 0 to 1,499. | Weaker by that one case, and rightly, says an independent check, by reading: whoever passes the value must meet the later record. |
| `a_new_producer_can_begin_although_ids_were_coarsened` | It demanded the opposite of `a_first_batch_is_stored_once_although_ids_were_coarsened`, in the same state. It is now [expected to fail](bugs/coarsened-ids-refuse-newcomers.md), and a new test demands that the replacement is taken. | **Weaker for availability**, which is [the cost of that fix](bugs/evicted-retry-stored-twice.md). |
| The simulated producer's `write` | After a refusal for an eviction it took a new id. It now takes a new epoch on the same connection, and a new id only if that fails too. | **Weaker for availability**, for the same reason: a client that only ever takes a new id is not simulated any more. |
| `a_retry_with_a_new_date_is_refused_after_an_eviction_…` | It demanded that the refused record be stored if it came again with a later date, which was the bug. It now demands a refusal of that, and that another record is stored. | Stricter, says an independent check, by reading. |
## Upgrades, and starts that wait for room

| Test | What changed | Verdict |
|---|---|---|
| `a_record_of_the_next_version_does_not_stop_a_broker`, an expected failure | It demanded that a broker skip a record that it does not know, which would be [a worse bug](bugs/upgrade-never-run.md). `a_record_of_the_next_version_is_never_skipped` and `a_new_kind_of_record_comes_with_a_new_format` replace it. | It asks for something else: that no broker is sent such a record. Two independent checks found that right. |
| `open_bugs::damaged_full_disk_stays_down`, an expected failure | The [fix](bugs/damaged-full-disk-stays-down.md) is in the server's start, which the simulator does not run. A test on real processes replaces it. | It also demands that the broker comes back by itself, and has kept the frames. Stricter, says an independent check, but it needs root. |
| `a_record_that_was_given_up_stays_so_when_a_move_is_cancelled` | It was expected to fail, and demanded as many records on both disks. The copy that returns now keeps the record, so it demands that each serves the same offsets when it leads. | As strict for the offsets that are served, and **weaker** for the disks, say two independent checks, by reading. In a compacted topic [clients can still see the difference](bugs/given-up-record-returns.md). |

## Leaps of the clocks

The author listed these. An independent check found the first justified. A later one read `f6ec97f5`. The second was a unit test of a rule that was reversed. The third is as strict: both old stories kept their assertions and became tests that must pass,
the first with no grace, and the expected failure became a harder story.

| Test | Change, and why |
|---|---|
| `a_group_that_was_deleted_while_its_coordinator_was_away_stays_deleted` | It passes days by setting all clocks, [which brokers now doubt](bugs/clocks-wrong-together.md). It confirms each date, since nothing would be purged otherwise. |
| `a_leap_is_believed_once_it_has_stood_for_as_long_and_a_way_back_is_no_leap` | That rule is gone. The tests in `leaps.rs` demand that the doubt lasts. |
| `open_bugs::clocks_wrong_together` and `open_bugs::clocks_behind_together` | Their stories hold, and have moved to `deletion.rs`. The first name now has clocks that are wrong from the founding. |

## Strictness that was given back

| What was lost | What demands it again | What is still missing |
|---|---|---|
| `losses::the_last_copy_is_set_aside…` no longer follows an election that the controller held by itself. | `blank_disks::a_record_that_two_old_disks_have_outvoted_is_set_aside` does, and now also demands the file's range, and that it outlasts a restart with no second alarm. | It is a script. On real processes, whether such disks are noticed depends on the machine's speed. |
| `deletion::an_old_delete_records_holds_for_a_restored_disk…` no longer tries a disk that nobody notices. | `cleanup::an_old_deletion_holds_for_a_restored_disk_that_nobody_notices…`, with no operator | The same |
| `heal` sets right the clocks that are behind together (`check-heals-clocks`). | A script in `deletion.rs` demands what that hides. | The seeds still do not show it. |
| The stranded copy took half of the disasters that demand that what survives is served. | It is a kind of disaster of its own, in seeds that had none, and about as frequent as it was. The other disasters are as they were before it. | An independent check, by reading, found it as strict, and in about 4.2% of the seeds where it was in 3.8%. |
| `deletion::a_group_that_was_deleted…` no longer failed with `follower-skips-a-tombstone`. | A new leader purges nothing for ten minutes of uptime, which setting the clocks does not pass, and the groups' topic cannot be configured. `old_age::a_group_stays_deleted_whose_tombstone_was_purged…` tells the story in the simulator, demands that the tombstone is purged, and fails with that bug. | It is a script. The test on real processes is unchanged, and still purges nothing. |

The two excuses of `has_successor` stay as they were. One change is **weaker in what it covers,** says an independent check, by reading: some disasters now [force a leader on purpose](steady-tests.md#marks-and-scripts-when-the-dice-change). The checks are the same, but of the disasters with blank logs on four or more brokers, 40% demanded that what survives is served, where 80% did. That has been given back, as the table says.

## Changes that an independent check found unlisted

| Test | What changed | Verdict |
|---|---|---|
| The quorum's ledger | It passed over every alarm that the metadata has gone back. | That was a new excuse. Such an alarm now fails every test but the two that put all voters back. |
| The seeds' disasters | Half of those with a late broker also replace it. | Wider, and it halves the old story. |
| The planted bugs | Nine follow lines that have moved. | Eight are the same, by reading, and `override-doubts-every-record` is coarser. They were not planted again. |
| `cases/known-failures.txt` | `overload-refuses-nothing` and `slow-and-lossy-leader` have left it, so CI no longer runs them. | Both were marked `luck`, and so could not fail CI. |
| The pinned seed 78067319 | A script replaces it. | **Slightly weaker:** it accepts a new epoch in either partition, and demands no write afterwards. |
| `has_successor` | Its excuse reads the log of any registered broker. | That is wider than the removed replicas which an election waits for. |

## The heir that hears no metadata

The check of admissions now excuses a late `add` by a former holder that is on record as demoted for receiving no metadata. It had [demanded more than the guarantees do](bugs/late-add-of-fenced-heir.md).
It is **weaker by that one case, and rightly,** says an independent check, by reading. The guarantees at `d6bdc8e` already said that a broker does not wait "for one that is demoted because it receives no metadata", and that such a broker's `add` "can still draw clients away".
The excuse holds only for a former holder. It goes by the controller's record, and does not ask whether the run gave cause for that demotion.

## Late commits, and what a take-over's leader has

| Test | Change, and why | Verdict |
|---|---|---|
| `operators::so_is_a_commit_that_arrives_ahead_of_its_close` | It was expected to fail. It demanded that a commit be dropped whose client still waited and had committed nothing since, which no broker can tell from any other. Now a commit arrives a second late, after a later one, and its close 50 ms behind it. | The old test was wrong, and the new one has the same demand for the story of [the bug](bugs/abandoned-commit.md), says an independent check, by reading. It is **narrower than the bug:** the old story had no close at all, and this one's comes well within the 500 ms that the fix waits. Its passing says nothing of a close that is later, or lost. |
| `a_take_over_casts_doubt_on_what_its_leader_is_not_known_to_have` | A log with epoch 1 up to offset 10, and then epoch 4, was doubted from 0. It is now doubted from 10, since [every epoch of the leader is on record](bugs/false-loss-alarms.md). | As strict, says an independent check, by reading. Both logs have epoch 1 up to 10, and one leader wrote all of that. The demand is still an exact offset, and all of epoch 4 is still doubted. |
| The simulator's check of committed offsets (`check/bookmarks.rs`) | It is the same as at `d6bdc8e`. The seeds' committers now leave a late commit behind after 5% of their commits. | As strict, says an independent check, by reading. But it excuses a return to any commit that got no answer, as it always did, and every late commit is one. So the seeds cannot show that the fix of late commits works, and more offsets fall under that excuse. |

## The emptied batch at a partition's end

`fetch::a_quiet_compacted_partition_never_ends_in_an_emptied_batch` was expected to fail. It demanded that no client ever get only a batch without records, but that batch is what brings most clients to the end.
[The bug](bugs/empty-last-batch.md) was that kafka-go got it. `fetch::kafka_go_never_gets_only_an_emptied_batch_and_other_clients_still_reach_the_end` makes the same demand for kafka-go's fetch, and the opposite one for others.
So it is **narrower.** An independent check read it, and found that justified.

## Cases that were changed after they were written

| Case | Change, and why |
|---|---|
| `abandoned-commit` | It is new with the fix, and first kept its connection open. When [the refusal gave way to a wait](bugs/abandoned-commit.md), it was made to close after 100 ms. That is **weaker,** says an independent check, and what it no longer shows is listed as left. |
| `lone-leader-answers-one-by-one` | It accepts that Java reads more records than were counted. Fair, says an independent check: the writes under way may be stored. |
| `force-understates-new-disk` | It matches the end of the warning's sentence, which the fix has changed. As strict, says an independent check, though another wording would pass unseen. |
| `busy-log-starves-scrub`, `retention-starves-compaction` and `deletion-on-full-disk-hangs` | They print only their verdict, since any other word counts as a failure. That changes no fault and no demand. |

## The census, and overdue writes

| Test | Change, and why | Verdict |
|---|---|---|
| The storm's census | It asked one broker after another, so on a busy machine it [compared answers from before and after a refill](bugs/census-disagrees.md). It now asks all at once. | As strict, says a second reader, who did not run it. The questions, the 15 s and the check are the same, and a difference that lasts still fails. More rounds fit into the 15 s, so one that comes and goes has more chances to pass. |
| `overdue_writes_time_out` | It was made to excuse a fenced replica also if the run had cut its leader off. | Wider than needed, says a second reader, and **taken back.** Metadata listed that replica as in sync, and [the broker's answer now agrees with that](bugs/overdue-write-blames-replicas.md). |
| `open_bugs::starved_failover_is_late` | It is expected to fail, and demanded a mean of 6 s over eight runs. The mean lies so near 6 s that it passed with two of five deals of the dice. It now demands 6 s of every run, as the promise does. | It matches the promise, says an independent check, though as an expected failure it is now easier to satisfy. |
| Two cases whose set-up did not get through on a starved machine | Only the set-up has changed. | As strict, says an independent check. |
| The code of a loading coordinator's heartbeat, the checksums of `format.rs`, and one error in `access.txt` | They follow the fixes that changed those. | Equally exact, says the same check. |
| `two-of-three-return-in-vain` | It is expected to fail, and is now marked `luck`, since it holds if a slow controller fences two brokers in one decision. | **Weaker,** says the same check: CI accepts either verdict, and no other test shows that bug. |
| The controller's `check_change`, and one assertion on a single copy | They demanded a step of one epoch, and now allow [the skip](bugs/two-histories-one-epoch.md) in an election among restarted replicas. | Fair, says an independent check. |
| `a_copy_whose_lost_end_has_replaced_nothing_is_only_cut` | It is new with its fix, and was then given a compaction lag, so that no pass covers the lost end. | **Narrower,** says an independent check. |
| `a_far_client_does_not_wait_a_round_trip_for_each_change` | It is new with its fix. Its broker now looks every 50 ms, as a real one does, since one that does not look [counts as frozen](bugs/stale-proof-after-a-freeze.md). | Fair, says an independent check, by reading. |

## Turns on a starved machine

[steady-tests](steady-tests.md#a-test-begins-when-there-is-room) has the cause and the runs.

| Test | Change, and why | Verdict |
|---|---|---|
| Every fault test, and every test of `processes` that makes a folder | It begins only when the machine has room, at most one in a second. No limit, timing, load, seed or assertion has changed, and nothing is repeated or skipped. But the tests were each other's noise, and **there is now less of that:** on a starved machine two or three run at once, and on any machine they no longer all start together. | Acceptable, says an independent check, by reading: no test is changed, and none can hang. But crowding is how [a late failover](bugs/starved-failover-is-late.md) was found, so that cover is lost on a starved machine. |
| The expected failures | Those that must not hold run first, and those marked `luck` afterwards, ten at a time as before. | As strict, says the same check. |

## The eight roots

An independent check read the differences of the test folders, the cases, the storm, the audit and the simulator's checks between `cfeff3c` and `98472bc5`. It did not read the unit tests inside `src`, but for the scheduler's.
"Restored" means that it made the test strict again, and saw it pass.

| Test | Change | Verdict |
|---|---|---|
| `two-histories-one-epoch-by-command`, `two-histories-among-many-by-command` | Twins under the defaults | **They could not run,** since `@case` gave no function back. Restored. |
| `grown-twice-has-one-epoch` | New, with `auto.gone.after.ms` | **It had no twin.** It has now. |
| The storm's `forced_past_blank` and `forced_past_old` | They got their controller by `shoal gone`. | **Weaker:** on three brokers no leader was forced any more. And wrong beside a drained broker. Restored, with a take-over. `gone_past_blank` uses the command, and allows no alarm. |
| The voters' model: two rollbacks, two campaigns and two entries | Split into three smaller rows, with musters | **Weaker.** Restored for rollbacks in turn, as it was: 2,677,331 states. So is the ignored row with a crash too, which was not run. |
| Four cases of leaps | They waited 8 s, and not for the leap to be noticed. | **Weaker,** since they could pass before their fault began. Restored: they await a record that is stamped by the wrong date. |
| `restart-ends-doubt-of-leap-back` | It allows a right timestamp to be refused after a restart. | **Weaker,** and it stays so: the date on record is gone. The guarantees state the limit. |
| Three tests of former voters, and `old-voters-come-back` | Two empty voters of three now need a take-over. | **Weaker** in time, and as strict in what must be kept. No setting gives the old behaviour, so there is no twin. |
| `old-password-behind-a-cut`, `cut_off_broker_keeps_acls`, a wipe beside unseen damage, and a batch in a new epoch | Expected failures became tests of stated limits. | **Their old demands are given up, and not met.** The new ones are exact. |
| `a_doubted_client_that_waits_is_not_refused_and_waits_only_once` | It has an outsider, and not a member. | **Weaker:** a member is now refused once, which a new test pins. |
| `librdkafka_is_held_to_its_quotas` | Split in two | **Weaker** under the old load, where requests may time out. It now checks offsets too. |
| Every test on real processes that kills one broker | Unchanged, but its logs now have a memo. | **Gentler:** that restart no longer makes suspects. Power cuts, the cases' blackouts, every second crash of the storm and the scripts still do. |
| The simulator's 15 s | They count only once every holder is up or given up. | Weaker by design, and no wider than the rule. 40% of the seeds without forgetful disks have the setting. |
| The simulator's excuses for a reverted machine | New | Those for replicas are tied to that machine. Those for exits and producer ids last for the rest of the seed, which is wider than needed. |
| All other scripts, fault tests, cases and tests of the quorum and the controller that have `auto.gone.after.ms` | Twinned | As strict, and each has a twin under the defaults. [An earlier check](check-of-absent-replicas.md#the-tests-that-were-twinned) has remarks. |
| The tests of warrants, backfills, late mounts, quotas' refusals, producers that outlive a topic, and those that gained `init` or `adopt` | They follow the new rules. | As strict. |
| The simulator's checks of ages and of late commits; the controller's check of epochs; `lingering.rs`; `a_seed_that_is_replaced_under_its_name_rejoins` | | Stricter. |

## Where the eight roots and the configs met

| Test | Change, and why | Verdict |
|---|---|---|
| `a_drained_broker_that_was_forgotten_during_a_pause_starts_again_and_rejoins` | It demanded that the broker return undrained, which is [the bug](bugs/drained-broker-rejoins.md). It must now stay drained until that is cancelled. | As strict, for the opposite demand. (An independent check, by reading.) |
| `a_demoted_leader_that_made_way_is_not_elected_again_for_its_longer_log` | If the followers registered first, its premise held 2 ms after the crash, for the leader's dead run, and its 5 s began 4 s early. The premise now needs the new run. | As strict: the premise is narrower, and the limits stay. (An independent check, by reading.) |
| `long_requests_neither_get_a_broker_demoted_nor_hide_its_slow_disk` | Its flood asks for a missing topic, which now has an event. Every other event still fails it. | As strict. (An independent check, by reading.) |
| `a_passing_read_error_is_taken_back_although_readers_keep_that_log_busy` | It lowered the limit on one log's cold reads to one, and that limit is gone. It now lowers that on all logs' to one. | As strict. (An independent check, by reading.) |
| `a_deposed_coordinator_that_has_not_heard_of_it_serves_no_old_offset` | With a lazy high watermark its follower told the old leader of the election, so its premise failed. It now lets 100 ms pass before the election. | As strict: only the set-up differs. (An independent check, by reading.) |
| `a_slow_consumer_gets_old_records_beside_new_ones_and_errors` | It needs eight fetches of old records, and relied on a fetch getting 1 KiB of the MiB that it asked for. It now asks for 1 KiB. | As strict. (An independent check, by reading.) |
| `repeat-within-one-and-a-half-seconds` | Its set-up took the probe's first byte for the answer, and hung up, which cancels the request. It now reads the whole answer. | As strict: only the set-up differs. (An independent check, by reading.) |
| `late-gone-excuses-nothing` | It read its terminal once, and could get only the echo. It now reads to the end. | As strict. (An independent check, by reading.) |
| The voters' model | It ruled out every history in which all disks forget a decision, and so no longer saw a decision that only one disk held. It now does so only once a majority has gone back. | Stricter. (An independent check, by reading.) |

## Turns without pairs

| Test | Change, and why | Verdict |
|---|---|---|
| `a_crowd_of_producers_on_slow_disks_loses_nothing_with_the_power`, `work_gathers_for_longer_while_writes_queue_and_none_is_lost_with_the_power` | Before each fault they awaited 100 paired turns, [which are gone](short-turns.md). They await 100 turns after which work may gather, which is when turns were paired. | As strict: the faults and limits stay. (An independent check, by reading.) |
| `a_tombstone_outlives_the_last_read_of_its_value_from_any_leader` | It needs a leader that owes a compaction, which the controller [now avoids](moves-by-bytes.md). That replica's reports of what it owes are lost, so it is elected as before. | As strict. (An independent check, by reading.) |
| `a_dead_brokers_copies_are_rebuilt_after_the_wait_and_a_few_at_a_time` | Its partitions were empty, and [moves are now bounded by bytes](moves-by-bytes.md). They hold 1 GB each, and still only eight may arrive at a broker. | As strict for large copies. Small ones are no longer bounded so, by design. (An independent check, by reading.) |

## Histories, generations and late requests

The first five rows are from the diffs since `cfeff3c`. [Generations](generations.md#the-tests) lists its own. Seeds are those of `7e40948e`.

| Test | Change, and why | Verdict |
|---|---|---|
| Three tests of the random leap, in `failover` | The leap is gone. Three others demand that epochs never fall, and the scripts in `histories.rs` that histories are told apart. | Fair. (An independent check, by reading.) |
| The lineage's tests of absentees and of a take-over's reports | Those guesses are gone. Two scripts demand no false alarm, and that a removed log stays until it has been compared. | Fair: they tested code that is gone, and formats 7 and 8 are still read. (An independent check, by reading.) |
| Five tests of waits in `hang_ups`, and four in `warrants` | Those waits are gone. Tests of the probe and the fences take their place. | Fair: the cases of those stories still hold. (An independent check, by reading.) |
| `late_commits` | A member's late commit may now be refused, where it had to be dropped. | As strict: it must still not take effect. (An independent check, by reading.) |
| `open_bugs::cut_off_broker_keeps_acls`, and the case `old-password-behind-a-cut` | They demanded the impossible. The answer must now name the broker that has not heard. | **Weaker,** and stated as a limit. (An independent check, by reading.) |
| The model of histories | Its assumption left out records that were read but not acknowledged ([why](histories.md#wrong-guesses)). | **Weaker,** since it assumes more, but only after a revert. (An independent check, by reading.) |
| The seeds' stories after the storm | Their topics inherited a storm's `log.retention.bytes` or `log.cleanup.policy`, and rightly lost records (seeds 97 and 1574). They now set both. The late mount also sets `min.insync.replicas`, since it writes while a broker is down (9455). | Fair: seed 5304 showed the same. (An independent check, by reading.) |
| The seeds' 15 s | A broker whose metadata had been 30 s late was still sent those messages after a reboot, and so heard dead voters (3610, 4140, 4297, 4364 and 5080). For a later run, the time now counts from the last of them. Nor does it count while a voter awaits adoption (1047). | **Weaker,** but only for messages that no real connection delivers. Without it, 3 of 1,500 seeds failed [despite a fix](check-of-waits-and-histories.md#found). (An independent check, by reading.) |
| The seeds' audit of retention | All clocks were 25 days behind and then parted, and healing left two wrong (1003). The brokers rightly kept that date. In just that state the audit sets the clocks, and begins again. | Fair, though it goes partly by what brokers believe. It shows that wrong clocks can delay a deletion. (An independent check, by reading.) |
| The seeds' producer | It bears a retriable word of a gap from a reverted machine (1206). It bears an unknown outcome if its topic has left a codec, [as documented](bugs/retry-across-a-change-of-form.md). | Fair: each excuse is tied to that machine or topic. (An independent check, by reading.) |
| The seeds' survivors | Both in-sync disks forgot unseen, and a replica that was out of sync had a record which it did not know to be committed (8752). Nothing promises that it is served. It must still be set aside. | Fair: it narrows only a demand that `cfeff3c` did not make. (An independent check, by reading.) |
| `a_client_that_has_read_its_offsets_…_is_sent_no_probe` | It counted the other connection's probes too, and that one does not shake hands. | As strict. (An independent check, by reading.) |
| `a_drained_broker_that_was_forgotten_…` | It could send its last command to that broker before it took clients. It now waits for that. | As strict. (An independent check, by reading.) |
| The seeds' exits | A leader may yield without a revert, once a disk has gone back and losses are allowed (1439). That saved the records. | **Weaker:** any broker may then exit so, for the rest of the seed. (An independent check, by reading.) |

## Compaction in one copy

| Test | Change, and why | Verdict |
|---|---|---|
| `a_slow_rebuild_ends_although_tombstones_expire_all_the_while` | Its premise, a rebuild of over 20 s, rested on old values that compaction failed to remove. Without them it took 10 s. The log now begins with 150 batches that their producers pin. No assertion, delay or limit has changed, and with the first 50 of them it was seen to catch `purge-overtakes-a-rebuild`. | As strict. (An independent check, by reading.) |
| The three unit tests of `compaction.rs` | They looked into a map that is gone. One test now runs whole passes, over large records and over many tiny ones, and checks where each slice ends. Every key is hashed, so none can take more memory. | As strict for slices. No unit test has a long key any more. (An independent check, by reading.) |

## One health policy

| Test | Change, and why | Verdict |
|---|---|---|
| `pauses_that_turn_out_to_be_stalls_draw_on_a_third_of_the_budget` | It was written for a draft in which 20 s made a cluster calm, and the controller's own pause counted. It waits for the setting, and pauses the other eight. Its count is the same. | As strict. (An independent check, by reading.) |
| `decisions/health.rs`, and `a_broker_that_is_demoted_or_late_is_given_nothing` | They handed the controller verdicts of slowness, [which are gone](one-health-policy.md). They send it reports of health, and wait out the probation. Their assertions are the same. The budget's 24 lags now go round the nine brokers, since one broker's relapses would lengthen its probation. | As strict, and they now test the judging too. (An independent check, by reading.) |
| The world of `membership/tests/verdicts.rs` | A hung disk is no longer judged by the witnesses. The world passes its reports to a real controller, and the tests are unchanged. | As strict. (An independent check, by reading.) |
| `nor_while_those_of_a_much_slower_one_are` | This known failure showed with some dice only. It tries 16 seeds. | Fair: it stays a known failure until all 16 pass. (An independent check, by reading.) |

## Writes in one round

These were changed and checked while [one round](one-round.md) was the default, so "under the defaults" now means with `one.round.acks.enable`. Two rounds are the default again, and each of these scripts runs so,
with its old faults and no added pause. The case and the two scripts of the fourth row have their old assertions back, and those two also run with one round. With two rounds `committed_unbeknown` hangs the followers' disks. An independent check read that step: under the defaults they are as strict as before one round. With it, one script now asks for the kind of file and no longer for the open alarm.

| Test | Change, and why | Verdict |
|---|---|---|
| The case `absentee-returns-with-more` | It takes the alarm and the file of either kind. | As strict: it still demands the alarm and all ten records. (An independent check, by reading.) |
| The simulator's exit with an error | A job that ended as the process died wrote its discarded memo again (seed 1321 of `e87c2677`). A real one has lost its name by then. | Fair. (An independent check, by reading.) |
| `committed_unbeknown`, in four scripts | It cut a leader off before its own sync, after which nothing commits any more. It now does so just after the acknowledgement, and asserts that no follower knows. | Stricter, since the record is now acknowledged. They do not run with two rounds. (An independent check, by reading.) |
| `a_disk_that_was_unmounted_during_an_election_keeps_what_the_winner_lacks`, `what_a_leader_lacks_after_a_take_over_is_set_aside` | They expected a file with no alarm, and now demand an alarm. | Stricter. (An independent check, by reading.) |
| `a_record_that_two_old_disks_have_outvoted_is_set_aside`, `a_copy_that_missed_a_take_over_raises_an_alarm_for_what_the_leader_lacks` | As before with two rounds. With one the file may end in `.uncertain`, with the same alarm. | As strict. (An independent check, by reading.) |
| `two_old_disks_do_not_outvote_a_copy_that_went_down_just_before_them`, `…_that_is_up_and_out_of_sync` | As before with two rounds, and with one after a pause of 50 ms. With no pause that copy leads and nothing is lost, which two scripts of `last_writes.rs` demand. | As strict, with those two scripts. (An independent check, by reading.) |
| `a_process_that_crashes_counts_at_once_beside_machines_that_never_return` | The same two ways. **With one round and no pause the promise is weaker:** the last write is served once a second replica is back (`a_lone_replica_that_has_restarted_…`). | **Weaker** under the defaults, and the guarantees say so. (An independent check, by reading.) |
| `two_snapshots_that_lack_a_record_of_another_partition_wait_for_the_third` | The same two ways. **With one round and no pause the promise is weaker:** after `shoal gone` an old disk leads, and the record is set aside with an alarm. | **Weaker** under the defaults: an acknowledged record leaves the log where it stayed. That takes two old disks and an operator. (An independent check, by reading.) |
| `a_leader_on_an_old_disk_yields_to_a_disk_that_is_mounted_late` | The same two ways. **With one round and no pause it is weaker:** after two overrides, the record leaves the log. | **Weaker** under the defaults. No script has that story without the pause. (An independent check, by reading.) |
| `a_record_that_was_given_up_replaces_no_value_in_any_copy`, and its twin | They compare two copies, of which one may have put off its last pass. Quicker writes made other segments, and showed that. Both must now compact to the end. | As strict: more compaction gives the bug more chances. (An independent check, by reading.) |
| Executions 5 and 6 in `replicas.rs` | They run with two rounds, since with one the leader makes way, or has its pair pinned, before their danger arises. In 6 the follower's disk hangs in place of the leader's. | As strict with two rounds. Under the defaults only the model and `last_writes.rs` stand in for them. (An independent check, by reading.) |
| `but_no_leader_moves_when_every_disk_crawls`, `any_broker_says_failing_…`, `slow_and_lossy_leader` | Their faults no longer stop one round. They run as before with two, and the first two have a twin with one. | As strict with two rounds. Nothing shows whether `slow_and_lossy_leader` is still a bug under the defaults. (An independent check, by reading.) |
| `check/synced.rs`, `check/survivors.rs` | A disk must say that an acknowledged record is committed *or may be acknowledged*. An alarm is demanded for either. | The second is stricter. The first is **weaker** by design, and takes the waiver from the log and not from the setting. One script holds that none is given under it. (An independent check, by reading.) |
| The audit's false alarms | `.uncertain` is excused for a broker that an operator gave up or whose disk was exchanged, and after a take-over. | **Weaker** by design. The excuse is tied to that broker, but lasts for the rest of the seed. (An independent check, by reading.) |

## Found by running every case, and by reading the differences

| Test | Change, and why | Verdict |
|---|---|---|
| `force-acts-on-old-risk`, `force-stops-halfway` | A killed process now finds its memo and leads again, so there was nothing to force, and both hung. Their brokers now lose the memo too. | As strict: each kill became a reboot, which is the fault that they were written for, and no wait or demand changed. (An independent check, by reading.) |
| `start-over-drops-the-sound-copies` | Compaction now leaves alone what loses nothing, so the batches stayed in shared files, and there was no segment to damage. An erasure now copies them first. | As strict: only the setting-up grew, and the erasure's deadline is taken back before the faults. (An independent check, by reading.) |
| The seeds' producer | It bore a retriable word of a gap from a reverted run. It now bears one from any broker that has ever forgotten, once any machine was reverted. | **Wider** than it was, for the rest of such a seed. It hides no loss and no duplicate. (An independent check, by reading.) |

## Fresh seeds after one round, the read barrier and transfers

[Fresh seeds](fresh-seeds.md#while-six-changes-met) has the failures.

| Test | Change, and why | Verdict |
|---|---|---|
| The seeds' audit of retention | It set the clocks right if two were still wrong and the date was lost. Of two brokers, one wrong clock is enough (140004797). It now asks that enough were wrong once, and that half of the voters' still are. | A little **wider.** It excuses a late deletion, and never an early one. (An independent check, by reading.) |
| The ledger's `retention.bytes` | It weighed a batch as sent, and a topic's codec can make a tiny one larger. In a topic that has had a codec, each batch may weigh 32 bytes more. | Fair, and tied to that topic. (An independent check, by reading.) |
| The seeds' 15 s, with two copies | A useless leader was already excused while its only follower was a suspect. When it was killed after 14 s, the check left 1 s for a wait of 3 (140011813). The 15 s now begin when that excuse ends. | **Weaker:** such an outage may now last 15 s longer. The excuse is tied to a known bug. (An independent check, by reading.) |
| The seeds' 15 s, where large packets are lost | A link counted as hung for 3.5 s after its last retry, though a new one had carried all waiting writes (140016101, and by its description 505849). A spell now ends when all that waited has committed. | **Weaker:** a partition that stalls again and again, each time for under 15 s, now passes. (An independent check, by reading.) |
| The seeds' upgrades | A run of the old binary exited just after healing, and nothing started the new one (620). It is now started, if the installed binary can serve. | Fair. (An independent check, by reading.) |
| The seeds' `shoal gone` | The absentee had been drained, and was forgotten before the operator spoke (140023324). That now ends the operator's tries. | Fair, and tied to that drain. (An independent check, by reading.) |
| The seeds' take-over | The heir was given its own term, and another survivor was in the next (140022761). It declined, as documented. The story now allows the heir 5 s to learn that term first. | A little **weaker:** it avoids a refusal that an operator can meet. (An independent check, by reading.) |
| The seeds' mix of faults | Three lingering faults and a story are new, and others have more weight, so that rare marks are reached. A third of the storms have a lingering fault, where 23% had. None was removed. | None is gone, but every seed now tells another story. (An independent check, by reading.) |

## Under two rounds

| Test | Change, and why | Verdict |
|---|---|---|
| `a_copy_that_was_sent_whole_segments_is_not_lost_with_the_power` | In one run of four no transfer came. The broker was back in 14 ms and was never fenced, and a copy that still counts is streamed to. Writes must now resume before it restarts. | The test was wrong: it awaited a transfer that nothing promises. Its load and demands are the same, and it now also demands the failover. **One story went:** a wiped broker that is back before it is fenced, and then loses power. The audit's `empty` can be as quick, but not in every run. (An independent check, by reading.) `a_wiped_copy_that_returns_before_a_failover_is_not_lost_with_the_power` has since been added for that story, and has not been seen to fail. |
| `leaders_leave_a_link_that_a_surge_makes_too_narrow_within_two_seconds` | **It fails, and is now [an expected failure](bugs/narrow-link-is-found-late.md).** | Its load and limit never changed, but a mark is no fix, and while it stood the second surge never ran. The mark went with one round, so it is as strict as at first. (An independent check, by reading.) |

## Copied logs that may be backups

| Test | Change, and why | Verdict |
|---|---|---|
| The seeds' 15 s for a new leader | A partition whose in-sync logs are all [unexplained copies](bugs/copied-logs-pass-for-moved.md) may now wait for an override, as one whose disks have all gone back may. The excuse holds only if the run has restored those disks. | **Weaker** by that case, as promise 5 requires: the leader came at the price of a silent loss. The excuse needs both the metadata's word and a fault of the run on that disk. (An independent check, by reading.) A second check agrees, but finds the excuse wider than that: the fault may be any earlier wipe, damage or restore of either of that broker's disks. So no seed would notice a needless wait after a clean stop or `shoal adopt`. A script holds the first, and tests on real processes hold `--moved`. It hides no loss. All were also [tried by hand](a-new-user.md#copied-folders). |
| The seeds' disaster of copied logs | Every acknowledged record that is no longer served now needs an alarm. Before, only one that a disk still knew to be committed did. | Stricter. (An independent check, by reading.) |

## Mirrored topics

| Test | Change, and why | Verdict |
|---|---|---|
| The seeds' audit of a promoted topic | It read every replica's disk, and seed 386 failed on a follower whose segment the run had rotted and nobody had read. It now skips disks that the run has rotted, and also reads the whole log through Fetch. That reading may end before batches that compaction has emptied. | The test was wrong, since damage is found only by reading. The excuse is tied to the run's own fault, and the reading is a new demand. A rotted disk's other records go unchecked. (An independent check, by reading.) |

## After one round was removed

[One round is gone](one-round.md#why-it-was-removed), and so are the runs that turned it on. No run under the defaults has changed.

| Tests | Now |
|---|---|
| The second run of each script that ran in both modes; the models of pairs and waivers; nine planted bugs | Deleted with the code that they tested. |
| Six scripts of `last_writes.rs` about pins, making way, and a copy that wins though out of sync | Deleted likewise. `own_word.rs`, `histories.rs` and `replicas.rs` have those faults with two rounds. |
| The others there | They run with two rounds. A restarted lone replica must now serve the last write at once, and an alarm must call it committed. |
| The two expected failures | Both stories must hold. |
| `storm/pairs` | It allows no alarm, where it allowed an uncertain one. |

**Verdict: as strict or stricter.** Every script that ran with two rounds keeps its steps, limits and assertions, and the checks of the seeds now ask what is committed, where "may be acknowledged" was enough.
The six deleted scripts ran only with the setting. The seeds draw one number fewer, so each tells another story. (An independent check, by reading `cef8f72d`.)

## When I/O threads replaced loans

[Loans are gone](io-threads.md), and so is the B-tree of producers. No fault test changed.

| Test | Now |
|---|---|
| The rules for clients while their connections are lent | The same eleven and one more, with an I/O thread. One of them now takes further turns after its close, since the connection must first come back. |
| A request that arrives after a socket thread has read; a client that is closed while it is lent | Order while threads come and go, with 1,600 requests; the same close. |
| A link that is lent | A link that moves, with frames both ways. |
| An old loan leaves the parsing to the data thread | Deleted with loans. Its successor, the short allowance after a wait of 20 ms, has no test. |
| `no_hash_decides_where_a_producer_is_kept` | 100,000 ids that collide take eight places, and the rest lie in a B-tree. The case on real processes is unchanged. |

**Verdict:** the first three are as strict or stricter. The last makes the same demand, a bounded cost for chosen ids, of another design, and adds a twin. **The fourth is weaker:** the allowance has no test.
The race of a request that arrives just after a read is now met only in passing. (An independent check, by reading.)

## Transactions in the seeds

| Test | Change, and why | Verdict |
|---|---|---|
| The audit of each replica | Seed 60340 took a gap for a loss: compaction had purged the last marker before the noted end. A compacted log is now read past that end. | The test was wrong. At first every log was read so, which would have passed a hole at the end of an uncompacted one. **Restored.** For a compacted one the check of each key's value is unchanged. (An independent check, by reading.) |

## Transactions

| Test | Change, and why |
|---|---|
| The case `transactions-fail-at-once` | Deleted, since a new cluster has transactions. `every_client_is_told_at_once_that_the_cluster_version_is_too_low…` asks the same of librdkafka, Java and franz-go at version 9. Librdkafka has 10 s, as it had. |
| `librdkafka_bills_each_trip_once` | Its producer now sets `metadata.recovery.strategy=none`. The stock one [hangs by itself](transactions.md#librdkafka-after-a-blackout) after a blackout, without a request to any broker. The faults, the load and the limits are the same. |

**Verdict:** the first is stricter in its clients, but no longer demands that librdkafka's error is a fatal one. **The second is weaker.** The test was not wrong: it failed because a stock client hangs, and P59 promises that those work.
A setting of the client took the failure away, and fixed nothing. The hang is now [a listed bug](bugs/librdkafka-hangs-after-a-blackout.md), with a case that is expected to fail. (An independent check, which read both and ran that case.)

## Tiered topics

An independent check gave these verdicts, by reading.

| Test | Change, and why | Verdict |
|---|---|---|
| The seeds' audit of expiry | A tiered topic has 45 s on top of its retention, where others have 10 s, since the store may have failed and be waited for. | As strict for every other topic. For tiered ones it is **wider than its reason:** it holds even if the run never harmed the store. It excuses only a late deletion. |
| The model of tiers | It [excepts two cases](tiered-storage.md): after a rollback and a loss an object may be kept and called missing, and a garbled upload beside an old deletion may raise a false alarm. The second exception now outlasts an election. | **Weaker** than the property as first written. These are limits of the design, and no mistake of the model. Neither excuses a deletion of the only copy, or a wrong record. The second is tied to two faults of the run, and no longer to their order. |
| The model's size | All stories but that of a deposed leader went from three offsets to two, and the rollback from one upload to two. Three of them remain at three offsets, as `#[ignore]`. | **Smaller in CI,** and run at the old size only by hand. |
| The case `bad-object-is-never-served` | It needs three objects, and once did not run since its 100 writes had gone into one. It now waits for an upload after every 25. Its faults and demands are the same. | Changed by the independent check. As strict, says a later one, by reading: only the setting-up differs, and all 100 records must now be cold, where 90 had to be. |
| Marks of tiering that few seeds reached | They were taken out. | **Weaker:** the house rule is to make the seeds get there. Scripts are said to hold those paths, but nothing now shows if they stop doing so. |

Two of these were then made stricter. No product code changed for that.

| Test | Change | Verdict |
|---|---|---|
| The seeds' audits of expiry and of trimming | The 45 s now count from the last job that met a troubled store. Otherwise a tiered topic has the 10 s of any other. | Stricter: the allowance is never more than it was, and is tied to the run's own fault. (An independent check, by reading.) |
| The model of tiers | Each exception is now of single offsets, where it was of the whole state. A lost object excuses only its own. After a rollback and a loss, the store must have a sound object with that very record, which does not fit the log. A garbled upload excuses only offsets that it holds and that had been deleted. The start may never pass what was not deleted. | Stricter: each new excuse implies an old one. (An independent check, by reading.) |

## Librdkafka's loop restarts after its own hang

`librdkafka_bills_each_trip_once` hung in about one run of eight, [in the client](bugs/librdkafka-hangs-after-a-blackout.md#after-one-brokers-crash). Its program now starts again if sending offsets has taken 15 s.
The faults, the limits and the check of every invoice are unchanged.

**Verdict:** an independent reading found that the client's log supports the cause, and that Shoal's quick removal of a fenced broker from Metadata probably widens the race. It found the first form **weaker**: any stall would have
been restarted, even one of a broker that never answers. As it proposed, the program now restarts only if its log shows a retired handle that lingers. That form passed 32 runs of 32, two of them with a restart, and a later independent check read it.
Its excuse is tied to the client's own sign, so it is as strict towards the brokers, unless one of them stalls while such a handle lingers.
The test no longer shows that one librdkafka producer survives its coordinator's crash, since it does not always.

**The strict test is back,** since a broker [now ends that wait](bugs/librdkafka-hangs-after-a-blackout.md#what-a-broker-can-do). Its producer is a stock one again, without `metadata.recovery.strategy`, and never restarts itself.

## Before release 0.3.0

An independent check gave these verdicts, by reading the differences.

| Test | Change, and why | Verdict |
|---|---|---|
| The seeds' search for deleted records | Bytes inside a live batch [had a right checksum by chance](bugs/a-seed-outvotes-a-survivor.md). No header is now tried within a batch that was found. | The test was wrong, and is as strict. A deleted batch cannot lie whole inside a sound one, since the load writes no batch as a value. One whose first 16 bytes are overwritten is still found, and a unit test holds that. |
| The seeds' story of a reverted machine | It no longer demands the exit if no witness had pinged that run, every holder had left the in-sync set, and the metadata knows of no more frames than the disk has. | The test demanded more than the guarantees, which name just these three ways to notice. It is **weaker** by that case alone, and the records must still be served or set aside. The excuse goes by the brokers' own count of pings, so it would hide witnesses that never ping, but only in runs whose holders were dropped too. |
| The three tests of `stock_clients` | On two shared cores, 168 clients waited for the processor, and one had not begun after 120 s. Under eight cores the libraries now take turns. | From eight cores on, as in CI, nothing changes. Below that each client has the same fault and limit, but **the brokers free a quarter as many at once.** It is a lighter load there, and says nothing of 168 clients on two cores. |
| `rebuilds` | A power cut a second after a full disk brought the filler back, since its removal had not been synced. That disk then stayed full. The removal is now synced. | Changed by the independent check. As strict, says another reader: it only makes the fault's intended end durable. |
| The audit's probe of old and new records | It tossed a coin between the first record and the newest. On a slow machine it once asked for the first ten times running, for 19 s, and `full_disks_serve_reads` blamed the broker. It now alternates. | Changed by the independent check. As strict, says another reader: the mix is the same, without its chance runs. As before, that check does not time reads of the first record. |
| `consumers_change_only_their_address_and_miss_and_repeat_nothing` | When the test killed Kafka as it ended a transaction, Kafka itself gave that the next one's outcome. The payments that are due are now those that Java reads at Kafka, within 20 of what the producer was told. | The test blamed Shoal for its source. As strict towards the mirror: Shoal has no part in the excuse, and just what Kafka serves is due, once. The cause is the author's account. |
| The seeds' check of a promoted topic | It knew a producer's write by the batch's last bytes, and the broker had been told to compress. It now reads the record. | The test was wrong, and is as strict. |
| The seeds' check of progress | A partition may wait for an absent replica if no log that is up has ever met a leader, and no client has seen a record there. | **Weaker** by that case, which the fifth promise demands: such logs cannot be told from old disks. The check of leaders allowed it already. |
| The seeds' check of survivors | If all metadata goes back to before a move to other brokers altogether, uploaded records need no longer be served. There must be an alarm, and their object must be in the store. | **Weaker, and the test was not wrong.** It held the guide to its word, and [the guide was narrowed](bugs/trimmed-log-is-not-heard.md). The requirements promise nothing once every voter has forgotten, except no silent loss, and that is still demanded. But `shoal losses read` cannot print those records, and the check looks only once that the object is there. |

## Syncs within a turn

| Test | Change, and why | Verdict |
|---|---|---|
| Both shims that delay a thread's disk calls | [The data thread now makes some syncs](sync-in-the-turn.md). Its calls on the files of the write-ahead log count as that log's thread's. | As strict. Without the change the fault would have missed those writes, with no sign. (An independent check, by reading.) |
| The simulator's clients | A stand-in lent a tenth of the sockets for a turn. [The I/O threads' own code](io-threads.md#in-the-simulator) takes its place, and answers are also checked as they leave. | Stricter: the checks of order, fairness and overdue writes are unchanged, and more real code runs under them. (An independent check, by reading.) |
| `a_write_that_b_lacks_because_its_disk_is_old_is_not_cut` | It failed when its 50 records of random sizes came to 26 KB, and fitted the full disk. It writes 200, as its neighbour does. | The test was wrong, since its premise rested on its dice. As strict: the premise is still asserted, and every record is still demanded. (An independent check, by reading.) |
| `the_last_batch_that_it_takes_leaves_a_twentieth_of_the_disk_to_new_writes` | The write that makes the broker measure its disk took 50 to 128 KB of the room, by chance, and it failed when no batch fitted the rest. That write is now one small record, and each room is 50 KB less. | The test was wrong in the same way. Its assertions are the same, and the four rooms lie within those that it met by chance. It no longer meets the smaller ones. (An independent check, by reading.) |
| `librdkafka_bills_each_trip_once`, and four expected failures | Their bugs are mended. The loop has stock settings again and never restarts, and the others must now pass. | Stricter. The two stories that moved keep their faults and limits. |
| The case `other-contents-pass-for-a-retry` | It once killed the leader 60 ms after a blackout's election, before that had vouched for its followers. The partition then waits, as the guarantees say. The kill now comes once the cluster is Healthy. | Changed by the independent check. As strict about retries, says another reader. It no longer meets a kill inside that wait. |
| The mark of a connection that is closed while an I/O thread has it | It came with the simulator's I/O threads, and was taken out, since none of 2,000 seeds reached it. | **Weaker:** the house rule is to make the seeds get there. No release had the mark. Only the server's own tests take that path. |
| The case `audit-log-names-who-did-what` | The log now tells an ACL in words. | Stricter: it matches the whole right, and not only its user. |
| The seeds' audit of a promoted topic | It read the disk of a copy that had begun to arrive 90 ms before. It now waits for that move to end. | The test was wrong, and is stricter: the move must end, and every replica is still read. |

## Two changes of clients, before release 0.3.0

| Test | Change | An independent reading |
|---|---|---|
| `quotas::librdkafka_loses_no_write_although…` | [Its client's pause before a new connection is capped](test-pool.md#a-client-that-stayed-away). | The test was wrong, and is as strict on the quota. It no longer shows that a stock client which oversends gets 90% of it. The cap also hides that this client times out more often against the new broker, which that entry explains. |
| `mirror::from_kafka::consumers_change_only…` | The seeding waits for Kafka to take its first record. | As strict. Its first form also spared Shoal in the backup's test, so it now applies only to Kafka. |

## Three faults of the seeds' checks

Each has a script that failed before the change. [rare-seeds-stall](bugs/rare-seeds-stall.md) has the histories.

| Check | Change | Why |
|---|---|---|
| No false alarm | "Cannot read" is excused for a broker whose reads the run has made fail, hang or crawl for 9 s on end. | The alarm is promised after 10 s. |
| A leader within 15 s | A log that was seen without a stamp is no witness for 15 s. | Blank logs wait by design, and the check charged that wait to the next election. |
| The same | A well controller that is cut only from the other of two copies may keep the partition. | The check had picked the live end of the cut by its id. |

`tiers::a_trimmed_log_speaks_for_the_uploads…` sent its move to any broker, and so one time in eight to one that it had started in that instant, which did not listen yet. It now names one. All that it demands is the same.

## The completion of release 0.3.0

An independent check read each change since `34771c17`.

| Test | Change, and why | Verdict |
|---|---|---|
| The seeds' check of survivors | After a forgotten move, each uploaded record must be read from [its copy in the store](objects-set-aside.md). An object's name used to be enough. | Stricter. It still does not demand that they be served, as it did before it was narrowed. |
| The model `tiers` | Once a log has lost its history, a missing object also excuses errors at the offsets before it. | **Weaker** by that case, since [such records are now withheld](bugs/forgotten-history-serves-leftovers.md) where they were guessed at. It excuses no wrong record, and a new configuration, with two losses and a missing object, is stricter about those. |
| The check of deleted objects | A receipt may be deleted, and so may a rival once its copy is there. | As strict. The second excuse holds only in a run that has planted rivals, which no seed does. |
| No false alarm | "Cannot read" is excused after 9 s of failing or hung reads. | The check was wrong. It is **weaker** than it need be: the excuse lasts for the rest of the run, for any log of that broker, even one that another copy can read. |
| A leader within 15 s, for blank logs | A log counts as a witness only 15 s after it was last seen blank. | The check was wrong, and gives that election the same 15 s as any other. It would miss a log that wrongly stays blank, as it did before. |
| The same, for a cut between two copies | A well controller may keep the partition. | The check was wrong. Neither end can take a write, and the excuse asks for just that one cut. |
| The audit of erasure | Its clock stands still while the store has work that is due. | As strict: the limit is the same, and a real loop does not sleep then either. A store that never finished would now hang the seed, where it had failed it. |
| `full_disks::so_it_does_if_the_follower_has_taken…` | With new dice it failed, since the follower had stored the write before the disk was filled. Its segment writes are now delayed too. | Its timing was changed after a failure, but the test was wrong: the story needs a write that finds no room. It demands the same. The cause is the author's account. |
| The rigs' loss of power | One rule cuts all victims off at one moment, where they went one after another. | The same packets are lost. The loss is more abrupt, which may shorten the times that are measured, so compare builds only under one rig. |
| The harder target's load | `shoal bench` bootstraps at the floating addresses or the proxy, as its Java clients did. | It is what the guide tells users, and no limit changed. It is **easier** than before, so its figures do not compare with the earlier ones. |
| Three cases and two scripts | They were expected to fail, and must now pass. | Stricter. One script passes by the excuse for alarms above, and the rest by fixes. |
| `replay::responses_that_nobody_takes_share_a_bounded_room` | It failed when that room was halved. Its bound and its consumers are halved too. | As strict for the new size. Twenty consumers no longer get over 2 MiB each, and the guide has the new figure. |
| `tiers::a_trimmed_log_speaks…` | Its reassignment goes to a broker that is known to listen. | As strict. Only its set-up changed. |
| The storm's drill `take_over` | [It chose its survivors by voters that a drain was changing](check-of-every-promise.md#a-storm-lost-a-setting). It now asks for them after its pause. | Changed by the independent check. The drill was wrong, and is as strict, says another reader. Slower voters could still make it fail falsely. |

## Lost decisions, and held names

| Test | Change, and why | Verdict |
|---|---|---|
| `whatever_is_sent_without_rights_…`, `the_last_batch_that_it_takes_…` and `a_record_that_two_old_disks_have_outvoted_…` ([the bug](bugs/recent-rollback-is-unseen-beside-whole-metadata.md)) | Each needs some seconds of writes without an entry in the metadata. They now lose the counts of frames, and demand what they did. | As strict, by an independent check |
| `a_leader_that_never_reached_its_restarted_followers_…` ([the bug](bugs/leader-dies-just-after-a-blackout.md)) | Its followers must be suspects, so it runs at cluster version 10. A second script tells the story at 11. | As strict at version 10, by an independent check |
| The seeds' one order ([the rule](hearing-every-broker.md)) | After decisions were lost, a broker may show the very image that the lost history had at its index. | **Weaker** by that. An independent check found it too wide, so it now holds only for the first image of a run |
| The seeds' 15 s ([the rule](hearing-every-broker.md)) | They do not hold while the metadata is known to have gone back, and a broker without a replica on record is down or has the log. | **Weaker** by that. An independent check found it **weaker than it need be**: it also excuses brokers that were heard or are gone. Not narrowed yet |
| The seeds' last audit ([the bug](bugs/forgotten-retention-destroys-records.md)) | It acknowledges an alarm about lost decisions before it demands that records expire. It has checked the alarms by then. | By an independent reading: As strict |
| A drained broker holds no name ([the bug](bugs/draining-frees-a-name-that-still-takes-writes.md)) | It demanded the bug of a crashed broker. That broker now stops cleanly, and a second script demands the hold behind a cut. | By an independent reading: As strict |
| The mark "a forgotten topic's id was given out again" ([the bug](bugs/new-topic-inherits-forgotten-offsets.md)) | Removed. From cluster version 11, topics' ids leap past lost decisions, which takes away the usual way to it. | **Weaker:** the code remains for lower versions and for metadata that goes back unnoticed, and the seeds need no longer reach it. |

## Erased objects

| Test | Change, and why | Verdict |
|---|---|---|
| The simulator's `check_deleted_object` | An erasure deletes an object whose later records must stay, so `0e2256f1` excused what another object holds. | An independent check found it **weaker than it need be**: any name was an excuse. Now the other object must have the bytes that were sent, and the same epoch at the deleted one's last offset. That is not yet checked |
## Copies

| Test | Change, and why | Verdict of an independent check |
|---|---|---|
| `verify-misses-a-forgotten-producer` | A promoted source [is closed](bugs/promote-misses-a-slow-writer.md), so it reopens that first. | As strict |
| The simulator's check of producer ids | It has an excuse for repeated ids. | As strict |
| The flow's `overtaken.rs` | It changed with the rules for [overtaken copies](overtaken-copies.md). | Stricter |
| `safe-commit-falls-behind-the-start` ([the bug](bugs/safe-commit-falls-behind-the-start.md)) | It no longer asserts that the standby deletes at once, which its sibling forbids. | It demands the same outcome, but by reading has **lost its trigger**. |

## Weaker checks, made strict again

These rows take the place of the verdicts on the same tests elsewhere on this page. They are their author's, who had written none of those tests.

| Test | What it demands now |
|---|---|
| The seeds' 15 s after lost decisions | The run must have lost some. A broker that is down excuses the wait only if it is unheard, not gone, and has had no 15 s beside a majority. One that is up must have a log beyond every replica's. |
| The audit of erasure | It excuses only batches beyond the end that its own power cut left. None of 2,000 seeds had one, so that cause is still inferred. It is **looser** by damaged offsets, and [more so than it need be](#since-bcb67db6). A seed now ends by cutting and deleting a tiered topic, whose records must leave the store. |
| The audit of tiers | Each new object adds 10 ms and a disk's delay, and not 10 s. The fixed 20 s were wrong: one seed needed them for 1,425 uploads. |
| `give_up_expired_objects` | It gives up nothing beyond the start that the lost decisions had set. |
| `check_deleted_object` | The other object must have the same records, by offset, epoch, time, key and value. |
| The story of holes | A damaged copy is compared from its last damage on, where it was left out. |
| The story of a revert | Its own count of pings excuses a run only if it has been well for under 15 s. |
| `safe-commit-falls-behind-the-start` | A sibling has the trigger again, and [it failed](bugs/safe-commit-falls-behind-the-start.md). |
| A recovery beside a drill | It must read after 15 s, and again after 30. Its later limits are 15 s shorter. |
| `a_gap_that_an_abort_has_left_…` | A twin has the other clients, which may fill the gap, and are told of it after just 10 s. They are not told at once, as they were. |
| `leaders_leave_a_link_that_a_surge…` | The controller's half is back, with its first load and its 2 s, and holds. |
| The audit's commits and retention | No unanswered one may undo a later one, since its socket is closed by then. |
| CI's audits | They judge five more checks of safety. A third has an upgrade, and two brokers down at once. |
| The storm `pairs` | Writes that may crawl must still add 8 records in 15 s. |
| Eight deleted marks | All are back, and the seeds lower the tiers' thresholds more often. That of a permit after its marker is asserted by a test. |

CI now fails unless it runs a test of each fixed loss or wrong answer. That added 37 cases to every run. Five entries named Rust tests that had been deleted.
The Rust tests of tiers since 0.3.0, and that of `late-writes-outlast-their-leader`, had not been seen to fail. We planted 22 bugs, and they caught all.

**Still weaker:** the seeds pass stalls that recur, each under 15 s, and let the survivors of a forgotten move be only set aside. The client that oversends is not stock. Audits 620001 and 630001 were [repeated once on few cores](bugs/starved-writes-expire.md), without transactions, tiers or an upgrade, and the first broke three checks.

## What we learnt

Four of the nine tests that were restored had not been touched. A new mechanism, the reserve, had quietly taken their fault away. So when the
system learns to survive something, look at every test that relies on that thing going wrong.

The second check found another pattern. A new fault or command needs a new excuse, and the first one written is wider than the fault. Tie
each excuse to what the run did, and not to what a broker says.

## Of the fixes to writes, coordinators and the seeds

| Test | What changed | Verdict |
|---|---|---|
| `late-marker-makes-a-standby-skip-work` ([the bug](bugs/commit-stays-torn-below-the-minimum.md)) | It holds its marker back by stopping one of two copies. | As strict, by an independent check that ran it |
| Two tests of `reuse`, and `a_transaction_that_no_coordinator_has_on_record_still_times_out` | One waits 1.6 s for its refusal. The last demanded a wrong state. | Acceptable, by an independent reading |
| `a_gap_that_an_abort_has_left_…` | It now covers only librdkafka. | **Narrower**, by an independent reading |
| The list of types without golden bytes | `Subject` moved into a crate that the list covers. It is only hashed. | Acceptable, by an independent reading |
| The seeds' `give_up_expired_objects` | After lost decisions, their operator runs the guide's DeleteRecords. Seed 1233 had stood before objects whose expiry was forgotten. | By an independent reading: **Slightly weaker**, since it gives up any missing object of such a topic |
| The seeds' audits of erasure and of tiers, and three new checks ([the list](features-meet-in-the-seeds.md)) | Each was relaxed after it had failed, two on a cause that was only inferred. | By an independent reading: **Weaker than they need be**, and the old audits were not shown wrong. That of tiers now waits only for an untrimmed partition's own uploads. That of erasure still excuses what is deleted in its idle 15 s |
| [The copies' storm](copy-storm.md) | Each attempt has a new client, since one had failed to run. | By an independent reading: As strict |
| The cases of drills, and the script of erasure under stress | They wait longer, and it is split in two. | By an independent reading: Stricter, but one recovery gets 30 s for 15. The script is about as strict, and also no longer assumes one object |
| `every-copy-syncs-first` ([why](bugs/follower-with-slow-syncs-leaves-at-once.md)) | It delays each sync by 300 ms, and no longer each `pwrite` of the journal's thread. | By an independent reading: Stricter in its demand, since a broker that never synced could pass before. But its fault was made **milder** after it had failed. The bug that the old fault found has only a simulated test |
| `paused-broker-does-not-follow-voters-that-went-back` ([why](bugs/paused-broker-does-not-follow-voters-that-went-back.md)) | It starts the broker again if that has exited for the lost decisions. | By an independent reading: **Looser.** It demanded that the broker rejoin without a restart, and still would fail so. It now accepts an exit with the right words, and allows up to 100 s for 60. It also demands every record. CI does not run it |
| `a_copy_that_cannot_catch_up_seldom_holds_up_…` | Removed. It allowed three stalls, and its twin, which allows none, now passes. | By an independent reading: Stricter. The twin has the same story and times, and also demands that the copy catch up. Neither counted the first 20 s |

## Since `bcb67db6`

An independent check read the diff from there to `c9f946a4`. It ran no test. The last three verdicts above are its own too. A change marked † was missing from this page.

### Looser

| Test | What changed | Verdict |
|---|---|---|
| `cut_off_broker_keeps_acls` † ([the lease](lease-on-rights.md)) | It was expected to fail, and demanded that a deleted user's login be refused 30 s into a cut. Its successor waits 120 s, demands that the login still *pass*, and that describing a topic fail, on a standing connection too. | **Looser**, in time and in demand. It had to change, since it contradicted its twin. But the product would still fail it, and "gets nothing" in the new name is too much: the user keeps the status and the events. Reads and writes are tried by `deleted-user-reads-behind-a-cut`, which is unchanged, and which CI does not run. |
| The audit of erasure | It passes over a batch whose first offset lies in any damage on that disk. | **Looser than it need be.** The old audit was wrong, as a new script shows. But the damage of all partitions is pooled, so damage in one excuses deleted batches of any other at those offsets, even of a deleted topic. And the offsets are those that the store reports, once the run has harmed any file. It should excuse only the batches that the run has damaged. Its excuse for torn writes is narrower than before. |
| `a_damaged_leader_that_has_yielded_in_vain…` | It wipes the follower first. | **Narrower.** The demands are the same, but the old story now demands the opposite in another script: the blank follower leads, with no operator. That follows a weaker rule, by which [two disks can forget with no alarm](bugs/damage-stops-a-new-partition-of-two-copies.md). So that fix was undone, and the script is back as it was. |
| `idle-kafkajs-holds-up-its-group` † | It fails on a wait of over 15 s, and not 10. Both members must have joined, and the partition avoids the coordinator. | **Looser** by 5 s, though the guide already said 15. Its trigger is surer, and the bug's 30 s still fail it. It is still marked `luck`, so CI accepts either outcome. `other-clients-wait` keeps its 10 s. |
| The seeds' check of exits † | It excuses a broker that exits because "the voters have lost decisions", and starts it again. | **Looser.** The run must have lost decisions at some time. Nothing checks that this broker had applied any of them, or that it exits only once. |
| The scheduler's test driver † | A connection that is closed for want of memory no longer fails every test. | **Slightly looser.** Older tests now notice that only by what they count. |
| The storm's drills † | After a take-over with a store, the operator hands that over as the status says. | It demands that advice, but gives the cluster **help** that it did not give before. |

### As strict, or stricter

| Test | Verdict |
|---|---|
| `a_user_logs_in_while_no_voter_is_heard` † | Stricter: the user must be served after 95 s, and not only log in after 30. But its successor also demands a refusal after 155 s, so the promise behind it, P29, is **narrower**. |
| `rebalance-stands-five-minutes` † | As strict, with the same 100 s, and still expected to fail. It picks the client that the fix cannot reach. A sibling gives the other 50 s. CI runs neither. |
| `old-password-after-a-crash` † | Stricter. It looks for the status's headline, and demands that the new password work. Its 20 s come before the change, and make the trigger surer. CI runs only its simulated twin. |
| `trimmed-standby-tells-a-wrong-end-of-the-sources-epoch` † | Stricter. An error, or an end below 10, passed and now fails. |
| `demoted_leader_keeps_it` †, `slow_voters_demote_nobody` † | Moved to `lost_leaders.rs` word for word under other names, and no longer expected to fail. |
| `so_does_one_that_has_restarted_since` †, `a_huge_record_goes_when_it_is_deleted` † | The same demands, and no longer expected to fail. |
| `a_key_stays_deleted_although_its_batch_inflates…` † | As strict. A huge key keeps its batch undecodable, which a huge value no longer does. |
| The bursts of `floods.rs` † | Both keep their 5 s, and one still fails. The new one, which shows the fix, allows 30 s. |
| `a_client_that_stalls_loses_its_place_to_the_next` †, the tests of the mirror's flow † | As strict. The first stalls amid a request. The others now tell the flow to repeat deletions. |
| The audit of tiers | Stricter in the time that an upload earns, though any partition's uploads earn it again. |
| The seeds' 15 s, `give_up_expired_objects`, `check_deleted_object`, the stories of holes and of a revert, the recovery beside a drill, the audit's commits and retention, CI's audits, `pairs` | Stricter, as [their author says](#weaker-checks-made-strict-again). |
| Three models of voters † | Only renamed, so that the long run skips them. They have never finished. |
| The golden bytes of `groups::Entry` and `storage::Checkpoint` † | Written anew for added fields. The test that the last release's layouts only grow is unchanged. |
| Five planted bugs † | Refitted. `overdue-transaction-is-never-timed` is now another bug, a start that is dated a day late. This check did not see any of them caught. |
| `an_end_that_lay_at_a_proxy_…` ([why](bugs/returning-coordinator-fails-commits-of-kafkajs.md)) | Its client, and that of its failing twin, now has the client id of Sarama. The former story stays as an expected failure, since its fix was undone. | Not yet checked |
| Two tests of the API that expected a hang-up on Sarama ([the bug](bugs/hang-up-ends-the-admin-of-an-older-sarama.md)) | They demand an answer that cannot be decoded, and an open connection. | Not yet checked independently |
| `but_it_first_names_the_coordinator_…` ([the bug](bugs/cut-off-broker-keeps-kafka-go-out.md)) | It demanded that only KafkaJS be answered, and never with a successor. Now all must be, before the same hang-up. | Not yet checked independently |

## What stands now

These rows take the place of all verdicts above on the same tests. Independent readers had found each test looser. The last column is by the author of the repair, who had written none of them. [Others then read it](#read-before-release-040).

| Test | How it had been loosened | What it demands now |
|---|---|---|
| The seeds' wait for a group | After seed 1114 had failed, each load by the coordinator added 4 s, up to 12 s. | The old 90 s, word for word. [The coordinator was fixed](bugs/reload-renews-a-dead-members-session.md). |
| `a_lone_leader_acknowledges_nothing` | It failed after a blackout, since a restarted follower confirms writes before Metadata lists it. It then excused any write between a follower's restart and its listing. | The old check was wrong. The excuse now needs proof, from a library in each broker, that this follower's disk took this record before the answer came. The follower must not have been listed since its restart, however long ago, and must be within 5 s unless a fault is in force. The doctor plants an answer that comes 1 ms before that sync, which the loosened check missed. |
| The seeds' check of exits | Any exit for lost decisions passed, once the run had lost some. | The old check: no such exit is excused. A seed loses decisions only if no running broker has applied them, and no script needed the excuse. |
| `paused-broker-does-not-follow-voters-that-went-back` | It accepted an exit, and allowed 100 s. | It still restarts the broker, within the old 60 s. The old demand is the expected failure [`broker-exits-for-lost-decisions`](bugs/broker-exits-for-lost-decisions.md). |
| `idle-kafkajs-holds-up-its-group` | 15 s for 10. | 10 s. It is still expected to fail, and marked `luck`. |
| `every-copy-syncs-first` | It delayed syncs, and no longer each `pwrite`. | Both faults have cases. Under the old one no write may fail or be answered early. Its demand that the follower stay is [an expected failure](bugs/slow-journal-costs-a-follower-its-place.md). |
| The two `safe-commit-falls-behind-…` | Their set-up listed the group's commits, where it had named the partition. | Both old stories are back as [expected failures](bugs/monitor-makes-a-promotion-refuse.md). Two twins, which CI runs, expect the refusal, stop the group, promote, and demand that no work is skipped. |
| The audit of erasure | In the journal, damage in one partition excused batches of others with the same epoch and offset. | A batch that begins with a record of the ledger is excused only by damage in its own partition. |
| The scheduler's test driver | Any connection could be closed for want of memory. | Only one that its test has marked as a hoarder. That had been mended already. |

The doctor also plants a vanished commit again, beside a late one. The three API tests of 460438ff are as strict, by an independent reading, though `is_told` checks only a length.

`more_records_under_the_sequence_of_a_failed_send_are_stored_once` now sends other values in its longer batch. With the same values it had demanded [the bug](bugs/wide-sarama-stores-twice.md), and a new test demands their refusal.

### Still looser or narrower

- The audit of erasure still pools, by epoch and offset, the journal's batches of transactions and coordinators, and those that begin with a tombstone.
- After a story that waives every topic, the seeds' `is_waived` relaxes the checks of all transactions, whichever logs were harmed. They hold in full again only for new ids and topics.
- `an_end_that_lay_at_a_proxy_…` covers only Sarama's client id. The old story is an expected failure.
- The successor of `cut_off_broker_keeps_acls`, and the storm's drills, stand as [judged above](#looser).

`a_batch_that_overlaps_a_deleted_one_is_refused` now writes twice on each connection, since [the first wound-back request is refused](bugs/keyless-kafkajs-stores-twice.md). The second must get the answer that the only one had to.

## Read before release 0.4.0

By independent checks, none of which had written the change that it judged.

| Test | Verdict |
|---|---|
| The rows of [what stands now](#what-stands-now) | Right, and stricter or as strict. The check of lone acknowledgements is wider in two side conditions: the restart may be older, and any fault within 5 s waives the rejoining. |
| The model of histories, at a restore | Right. It drops only a wrong demand, that reads from after a backup survive its restore. |
| `busy-standby-of-kafka-has-whole-transactions` | **Weaker:** the promotion may end with 1, if Kafka's clocks are its only doubt. The old demand is the expected failure `busy-standby-of-kafka-is-promoted-without-doubt`. |
| `more_records_under_the_sequence_of_a_failed_send_are_stored_once` | Right for the new rule, but **narrower:** its old input is now refused by design. |
| `an_overtaken_batch_that_comes_again_…_is_refused_once` | Right, but **narrower:** it uses one connection. A new test demands a refusal over others. |
| `stalled-audit-lines-end-with-their-broker` | As strict on its promise. It ignores the first deletion's exit code. |
| `producer_ids_never_repeat_and_transactions_are_refused` | As strict, with the new error code. |
| The other cases and tests of copies, standbys and tiers | As strict, or stricter. |
| `a_batch_that_overlaps_a_deleted_one_is_refused` | It writes twice on each connection, and demands the old answer of the second write. Not checked. |

An excuse for seed 910006749 was taken out again before it was released, since it made the check of mirrored consumers looser.

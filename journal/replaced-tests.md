# Tests that were changed or replaced

The house rule is that a failing fault test is answered by fixing the system. A test that is itself wrong may be replaced by one as
strict, and that change is checked apart from the work that needed it. This is the running list of such changes. Add a row whenever
you change what a test does or demands.

The later tables were made from the diff between `02ccf13` and `df3c900`, and not from anybody's list. It leaves out changes that only
follow a new field or signature. "Restored" means that the check found the test weaker, made it strict again, and saw it pass.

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
| `a_journal_overwrite_that_finds_no_room_waits_for_some`, `a_voter_that_missed_the_growth_from_two_to_three_cannot_win_with_a_wiped_one` | Their text did not change, but the new reserve gave room to the write that each story needs to fail. | Weaker without a sign. **Restored:** both take the reserve away. |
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
| `evidence_elects_a_successor_in_one_term_and_a_few_round_trips` | A seed failed when the random numbers shifted. The election was mended, and the test went from 1,000 seeds to 5,000. | Stricter. Not yet checked apart from that work. |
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
| `a_topic_that_four_of_five_voters_have_forgotten_is_set_aside` | Two old and two empty voters now wait for the fifth, which a new test demands. This one has three old and one empty, and the same assertions. | As strict. Not yet checked apart from that work. |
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

## What we learnt

Four of the nine tests that were restored had not been touched. A new mechanism, the reserve, had quietly taken their fault away. So when the
system learns to survive something, look at every test that relies on that thing going wrong.

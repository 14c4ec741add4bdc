# Tests of standbys that terms and cuts have changed

See [the brokers' side](../mirror-terms.md). Every forced promotion and restore in these tests now passes `--consumers-restarted`.

## The API's tests

| Test of `mirrored.rs` | Replaced in `standby.rs` by | Why |
|---|---|---|
| `a_mirror_that_has_missed_the_promotion_moves_no_group` | `a_copied_commit_is_taken_only_under_the_last_cut_and_may_go_back_or_go` | A commit names its cut. |
| `a_mirror_removes_a_copied_commit_and_no_other` | That one, and `a_moved_groups_commit_counts_only_after_a_cut_and_no_later_cut_replaces_it` | Likewise |
| `a_group_is_taken_back_to_its_safe_commit_even_by_another_coordinator` | `before_cluster_version_12_only_an_old_mirrors_safe_commit_is_kept_and_then_none_is_taken` | There is no newer commit to go back from. |
| `another_coordinator_knows_that_a_group_has_moved_ahead_of_its_safe_commit`, `neither_a_monitor_nor_a_newer_copy_hides_that_a_group_has_moved`, `only_a_consumer_that_was_given_the_safe_commit_ends_it` | `a_moved_groups_commit_counts_only_after_a_cut_and_no_later_cut_replaces_it` | No group gets ahead of its output, so nothing is remembered of readers. |
| `a_consumer_waits_for_the_commits_from_before_its_arrival_but_not_for_a_silent_mirror` | `a_consumer_gets_its_commit_only_from_a_done_cut_that_began_after_it_came`, `without_a_mirror_a_consumer_is_told_to_ask_again_and_a_monitor_is_answered` | A silent mirror now gives an error, and no old commit. |

## The cases

| Case or story | Change | Why |
|---|---|---|
| `output_lags`, and the cases that begin with it | It asserts that the standby's commit is still 0. It had asserted 100. | The standby shows no commit before its output. |
| Cases that poll the standby's commit while no cut can come | They ask as a tool does, by `stored_commit`. | A consumer's question would wait. |
| `unless_work_is_redone`, `marker_is_late` and its three cases, `step-back-sends-a-group-to-the-start`, `busy-standby-of-kafka-has-whole-transactions` | Stricter: the promotion must end with 0. Where they had only slept, they wait for a cut before the fault. | There are no doubts. A standby without a cut is refused, which `promotion-amid-a-first-copy-is-refused` tests. |
| `busy-standby-of-kafka-is-promoted-without-doubt` | Deleted | It is now the same as the case above. |
| `lose_site_amid_a_backlog` | The standby has a cut before the backlog. | As above |
| `remade-output-makes-a-commit-safe`, `safe-commit-of-a-reset-application`, `raise-leaves-compaction-unlimited` | **Weaker in one way:** the promotion must refuse, and end with 1 under `--accept-loss`. It had ended with 0. The group must still redo all work. | A deleted copy voids the cut, and a raised standby has none. |
| `safe-commit-of-a-group-that-went-back` | **Weaker:** the seek now comes before a cut. `seek-after-the-last-cut-is-lost` has the old order, and asserts what happens. | [That is a limit.](../bugs/unseen-rewind-passes-for-progress.md) |
| `old-place-passes-once-the-log-has-regrown` | The commit names its epoch. `position-without-an-epoch-skips-new-records` has the old story. | [That is a limit.](../bugs/position-without-an-epoch-skips-new-records.md) |
| `monitored-commit-falls-behind-the-start`, and its sibling | Deleted | They followed the advice of a refusal that is gone. The two `monitor-makes-a-promotion-refuse` cases have the same story, and now hold. |
| `moved-group-outruns-its-output`, `monitor-hides-a-moved-transactional-group` | The group must get no record, and no confirmation. | It cannot move while its output lags. |
| `moved-group-is-forgotten-in-a-failover`, `monitor-makes-a-moved-group-skip-work` | The group moves first, and its output lags afterwards. It keeps running through the promotion. | Likewise |
| `transactional-member-that-began-at-its-safe-commit-stays`, `monitor-rewinds-a-transactional-member` | The member starts before the promotion, and works after it. A second promotion must leave its commit. | No group fails over before the promotion. |
| `static-member-that-moves-during-the-first-copy-misses-records`, `group-that-moves-without-a-mirror-loses-its-place` | The first copy is let finish, or the mirror returns. The group must then get exactly its records. | It waits for a cut. |
| `mirror-overwrites-a-commit-of-a-group-that-has-moved` | A timer ends the source's stall. | The commit waits for the source. |
| `listed-commits-skip-work-before-a-forced-promotion` | Its control promotes first. | The old control named its partition, which now waits. |
| `forced-promotion-leaves-a-group-past-the-end`, and its sibling | The group has an earlier commit, and the later one need not arrive. | It cannot arrive before its records. |
| `promote-forgets-a-flaw-once-compaction-ends`, `standby-of-a-standby-hides-its-flaw` | They no longer demand that the mirror finds a flaw. The deleted key must still not be back in silence. | The mirror makes the tombstone up. |
| `standby-of-version-10-tears-a-transaction-in-silence`, `old-standby-keeps-an-outdated-commit`, `mirror-of-the-last-release-goes-on`, `early-promotion-has-no-noted-end` | The old release makes the standby, and the new commands come after the raise. | They refuse a cluster version below 12. |
| `standby-aborts-a-committed-tombstone` | The standby is of this release. | Likewise |
| The storm's lost site | Stricter: it checks the printed time, whole transactions, and that no commit or deletion is there without earlier work of any worker. | That is the promise of a cut. |
| `committed_values` | It assigns the log's start, and no longer asks for the commit of a group that has none. | That question waits at a standby without a mirror. |
| The same, and the storm's backup of the standby | **Weaker in one way:** after the last whole copy, a record may be lacking if the source has deleted it. | A mirror's first DeleteRecords now trims a stage, so its trap pauses it before the source's deletion, which leaves a hole. The later mirrors' deletions are made to fail, so the start does not rise past it. The check had failed twice on such records. |

## The tests on real processes

| Test | Change | Why |
|---|---|---|
| `each_library_goes_on_in_a_mirror_of_its_topic` | The mirror keeps running. It had copied once. | A moved group's commits wait for cuts. |
| `a_standby_has_no_offset_without_its_output` | The backlog comes after the first cut, and the test waits for the input instead of another group's commit. | No commit arrives amid a backlog, and a first copy is not promoted. |
| `a_copy_that_has_missed_a_tombstone_is_found_out_and_not_promoted` | Replaced by `a_copy_that_has_missed_a_tombstone_is_given_one` | The mirror makes the tombstone up. |
| `every_record_and_commit_is_back_up_to_the_point_that_is_stated`, `a_standby_follows_every_change_and_takes_over_when_the_first_site_is_lost` | `verify` says that what is copied is equal. | One source has a quota, and the other standby an ACL of its own. |

# Planted bugs

A check that has never failed may be unable to. So `xtask/bugs` holds bugs, each a patch of a line or a few, with a
sentence that says what it does.

    cargo xtask plant                     # all of them: about half a minute each on 8 cores
    cargo xtask plant one-report-elects   # or those named
    cargo xtask plant --share 2/4         # every fourth, from the second on, so that four runs can go side by side

It copies the sources to `target/plant`, and first sees the simulator pass there. Then it applies one patch at a time,
runs seeds 0 to 1999 until one fails, and runs the scripts. It goes on past a bug that gets through, no longer applies or does not build, and
fails at the end with their names. Each share has a copy and a build of its own, in `target/plant-2` and so on. A patch may name a test or a
fuzz target that must catch it, for code that the simulator does not run.

Feature flags would keep the bugs compiling as the code changes, but would put a switch in the broker's source. A patch
cannot be switched on in any binary. The price is that it goes stale when its own line changes; the task then names it.

## What caught each

A seed's trace changes with the code, so these numbers show only how soon a bug tends to be found. Seeds count from 0.
"Trusted replicas" is the rule that every replica that could be elected holds all that clients know of.

Measured at 9408366, when the load had no cleanup or commits yet:

| Bug | First failing seed | Its check | Scripts that fail |
|---|--:|---|---|
| `broker-serves-before-it-registers` | 9 | Progress | 2 |
| `duplicate-is-acknowledged-at-once` | 8 | Trusted replicas | 3 |
| `follower-acknowledges-before-its-sync` | 29 | The audit of disks | 0 |
| `follower-is-admitted-early` | 2 | Trusted replicas | 0 |
| `leader-acknowledges-before-its-sync` | 25 | Trusted replicas | 2 |
| `leader-skips-the-epoch-check` | 423 | Progress | 0 |
| `log-epochs-are-not-compared` | 8 | Offsets | 5 |
| `one-report-elects` | 37 | Trusted replicas | 5 |
| `progress-outlives-a-restart` | 58 | Trusted replicas | 0 |
| `proposal-ignores-incarnations` | 635 | Trusted replicas | 0 |
| `proposal-ignores-the-version` | 284 | Trusted replicas | 0 |
| `proposed-member-is-ignored` | 50 | Trusted replicas | 0 |
| `reports-rank-by-last-epoch` | none of 2,000 |  | `a_restored_log_does_not_win_on_the_epoch_of_its_last_record` |
| `restarted-disk-is-trusted` | 2 | Trusted replicas | 9 |
| `stamp-comes-before-the-epoch-start` | 5 | Trusted replicas | 0 |
| `stranded-leader-never-resigns` | none of 2,000 |  | `an_idle_leader_that_reaches_no_follower_is_replaced` and 2 more |
| `suspect-member-is-ignored` | 5 | Trusted replicas | 2 |
| `suspect-voters-count-in-full` | 39 | One order | 2 |
| `truncate-to-the-high-watermark` | 5 | Trusted replicas | 6 |
| `truncation-keeps-producer-state` | 199 | Progress | 0 |
| `uncommitted-records-are-served` | 4 | Offsets | 0 |
| `voter-acknowledges-before-its-sync` | 133 | One order | 0 |

Measured with the present load:

| Bug | First failing seed | Its check | Scripts that fail |
|---|--:|---|---|
| `checkpoint-does-not-sync-segments` | 0 | The audit of disks | 4 |
| `commit-is-answered-before-it-is-replicated` | 19 | Commits | 0 |
| `compaction-drops-the-last-value` | 1 | A record missing without excuse | 0 |
| `coordinator-loads-only-to-the-high-watermark` | 22 | Commits | 0 |
| `last-journal-frame-is-not-rewritten` | 239 | The audit of disks | 0 |
| `latest-offset-comes-too-early` | 38 | Offsets | 0 |
| `old-reports-count` | none of 2,000 |  | `a_report_from_before_the_last_write_elects_nobody` |
| `raft-message-suits-any-incarnation` | none of 2,000 |  | `a_restored_tail_is_not_committed_on_the_strength_of_an_earlier_runs_acknowledgement` and 1 more |
| `rebuilt-log-forgets-its-producers` | 1108 | Refusal | 1 |
| `retention-deletes-a-segment-too-many` | 3 | A record missing without excuse | 0 |
| `retry-to-an-old-leader-is-forgotten` | 35 | Refusal | 0 |
| `vote-is-for-an-id` | none of 2,000 |  | `a_leader_that_rolled_back_and_is_invited_again_does_not_get_the_same_vote_twice` |
| `voter-progress-outlives-a-restart` | none of 2,000 |  | `a_restored_tail_is_not_committed_on_the_strength_of_an_earlier_runs_acknowledgement` |

## Stopping without need

| Bug | First failing seed | Its check | Scripts that fail |
|---|--:|---|---|
| `vouching-awaits-the-minimum` | 23 | Progress | 1 |
| `watermark-awaits-the-minimum` | 1107 | Progress | 1 |
| `write-is-acknowledged-below-the-minimum` | none of 2,000 |  | 1 |
| `slow-member-is-dropped-below-the-minimum` | none of 2,000 |  | 1 |
| `damaged-copy-stops-following` | none of 2,000 |  | 1 |
| `damaged-copy-is-vouched-for` | none of 2,000 |  | 1 |
| `exited-voter-leaves-no-anchors` | 23 | Progress | 3 |
| `silent-voter-is-taken-for-exited` | 1866 | Progress | 3 |
| `anchors-are-never-lifted` | 20 | Progress | 2 |
| `anchors-are-not-required` | none of 2,000 |  | 1 |
| `clean-stop-does-not-await-anchors` | At first none, now 608 | Progress | At first none, now one with slow disks |
| `new-leader-remembers-five-batches` |  |  | A unit test of the store |

## Planted by an independent check

These got through every test at `a6a1108`.

| Bug | Why it was missed | What catches it now |
|---|---|---|
| `anchors-suffice-at-once` | Only the model had the rule. The real code breaks only if a follower stores the entry and never learns that it committed. | A script of the quorum cuts the follower off at each of 30 moments, lets one anchor decide with the outsider, rolls its disk back, and lets both anchors decide. Term 3 gets two leaders. |
| `anchors-are-lifted-at-once` | The same. | The same script, while they are lifted. Two brokers apply different entries at one index. |
| `three-clocks-speak-for-five-voters` | The unit tests made their own panel of clocks, no run had two clocks wrong alike, and the simulator would have excused any two that agreed. | A script sets each pair of five voters' clocks 20 days ahead. The simulator now excuses only a majority of the voters, and finds the early deletion. Seeds still draw each clock's error apart. |

## An operator's accidents

[settings-in-force](settings-in-force.md) has the faults. The first three were planted with the task, and the others by hand against the tests named.

| Bug | Caught by |
|---|---|
| `retention-goes-by-an-old-setting` | Seed 806, two scripts, and a test on real processes |
| `start-outlives-a-forced-election` | Seed 9, a script, and a test on real processes |
| `files-are-opened-by-path` | A test on real processes |
| `compaction-goes-by-an-old-policy`, `offsets-expire-by-an-old-setting`, `read-awaits-no-heartbeat`, `gap-is-taken-for-a-loss` | One script each |
| `purge-is-taken-for-a-loss` | A test on real processes |
| `compaction-keeps-old-records-young` | A test of the store, and one on real processes |

Seven of the new tests passed at first with their bug planted. In one, a broker that was to miss the news found it in its inbox. In another, a
write came in the same millisecond as the change of policy, and so had the old one as an excuse.
Those of [room on disks](room.md) were tried one at a time, with seeds from 0:

| Bug | Caught by |
|---|---|
| `moves-ignore-the-room` | Seed 28, since a move fills a disk. On real processes, the missing warning. |
| `full-follower-leaves-its-session` | Seed 28, since records are hidden. On real processes, the latest offset. |
| `move-for-load-drops-its-replica-early` | Seed 135, by the rule that a copy goes only once its successor is in sync. |
| `retention-waits-for-the-whole-segment` | No seed in two minutes. The third script that we wrote for it. |
| `segment-comes-before-the-first-frame`, `coordinators-are-moved-for-load` | Their regressions. |

## Damage, and starts

Each was applied by hand and tried against the scripts of `damage.rs`, or the tests that it names. The first five were also tried against the seeds, from 0.

| Bug | Caught by |
|---|---|
| `single-copy-gets-no-receipt` | Seed 10, since a single copy goes on without its last record |
| `loss-is-recorded-after-the-erasing` | Seed 410, by the same check |
| `start-erases-what-it-has-not-kept` | Seed 239, since a whole batch is in no file after a start |
| `move-drops-a-copy-unread` | Seed 33, since no replica can read a record that had a sound copy. Two scripts. |
| `damaged-copy-is-cut` | Seed 52, by Progress. Five scripts. |
| `only-eio-is-damage` | Two scripts |
| `old-log-arrives-unread`, `move-ends-on-an-unsaved-mend`, `new-followers-never-outvote-a-damaged-leader` | One script each |
| `receipts-are-not-read`, `damage-outlives-its-record`, `set-aside-stops-at-damage` | Tests of the store |

A patch can name `the seeds` as its catcher, so that no script may stand in for them. These were tried so, for old settings, reused names and deletion:

| Bug | The first 2,000 seeds |
|---|---|
| `retention-goes-by-an-old-setting` | Seed 501 |
| `name-is-not-held-for-replicas` | Seed 302 |
| `name-is-not-held-for-coordinators` | Seed 1464 |
| `promise-to-compact-is-not-kept` | Seed 14 |
| `compaction-goes-by-an-old-policy`, `deposed-leader-needs-no-lease` | **Missed.** The seeds have these faults and checks, but seldom line them up. They are left to scripts. |

A bug that made a follower confirm the leader of a deleted topic was caught by no seed and none of the scripts tried, and was not kept. The follower also tells its leader of the deletion unasked, which hides it.

## Planted again

After the rig and the simulator had changed, four bugs were planted again, near `419010f`, and each was caught: `a-pipeline-freezes-the-broker` by seed 19, `a-request-without-room-is-overtaken` by seed 6,
`send-turn-acknowledges-unsynced-writes` by seed 2 and on real processes, and `real-folder-sync-does-nothing` on real processes. The others still apply, but the whole set has not been run on this code.

## Heirs, empty voters and take-overs

The seeds now hold each take-over to its rule (`check_take_over`): it keeps what a survivor had applied, gives out no epoch, index or registration again, and afterwards writes are kept as before. These were applied by hand, and not by the task.

| Bug | Caught by |
|---|---|
| `take-over-reuses-epochs`, `take-over-reuses-registrations` | Seed 46 |
| `heirs-do-not-count`, `heir-is-not-looked-up`, `heir-is-looked-up-only-in-what-is-applied`, `memo-vouches-for-any-disk` | The quorum's `heirs` |
| `one-disk-leads-empty-voters`, `founders-count-as-emptied`, `copied-log-passes-for-its-original`, `lone-voter-ignores-its-memo` | The quorum's `own_word` |
| `late-runs-add-up-for-a-leader`, `late-runs-add-up-for-a-candidate` | The quorum's `lingering` |
| `witnesses-are-not-heard`, `lost-decisions-raise-no-alarm`, `other-history-is-followed`, `old-voters-begin-the-same-term` | The quorum's `witnesses` |

## What the misses taught

- **`old-reports-count` first got through everything,** even the script of execution 7: the controller drops a
  partition's reports once it has a leader, which hid the missing check. The script now holds one report up on the
  network until the next leaderless epoch.
- **`voter-progress-outlives-a-restart` got through the seeds and the script of execution 8.** Our reading is that a voter
  also fetches committed entries as any broker does, which hides a missing resend. What is left is the false commit, and
  that needs a fault timed to one heartbeat. The quorum's own scripts can do that, so the task runs them too.
- **No test could fail for `vote-is-for-an-id`,** not even the one named for it. Every reply carries the term, so a
  rolled-back candidate learns it from its trial ballot and stands in the next. Only an invitation to succeed the leader
  skips the trial, and a new script in `crates/quorum` goes that way.
- The seeds were not sharpened for these. Each needs a long, exact sequence, which a script gives at no cost to the mix.

## A part of them, run again

While the fixes that followed `eaaf552` were being merged, we planted 33 of the 239 bugs again. Most are those of lost data and wrong answers that name a test of their own. **The rest were not run,**
among them all that only the seeds or real processes catch.

`floor-stops-at-a-forced-election` got through. A floor now also reaches as far as two logs are known to agree, so its test no longer needed the part that the patch took away. The patch now takes away both.
No test fails if only the floors for earlier elections are missing.

With that, each of these was caught:

`abandoned-admin-request-goes-in`, `any-user-may-use-any-producer-id`, `blank-single-copy-elects`, `compaction-keeps-old-records-young`, `copied-log-passes-for-its-original`,
`damage-bars-all-later-reads`, `damage-outlives-its-record`, `damaged-voter-is-only-old`, `drought-moves-no-leader`, `election-does-not-wait-for-a-late-third`,
`empty-voters-call-no-roll`, `floor-stops-at-a-forced-election`, `forced-leader-goes-by-the-record`, `frames-are-not-recorded`, `late-errand-undoes-a-later-one`,
`live-copy-is-not-asked`, `lone-voter-ignores-its-memo`, `nudges-never-calm-down`, `old-in-sync-set-elects`, `one-disk-leads-empty-voters`, `override-doubts-every-record`,
`producer-ids-count-from-zero`, `receipts-are-not-read`, `redated-retry-is-taken-for-new`, `restarted-voters-do-not-wait`, `reverted-run-goes-on`, `set-aside-stops-at-damage`,
`silent-controller-gets-a-voters-wait`, `status-needs-no-echo`, `take-over-casts-no-doubt`, `take-over-doubts-removed-logs`, `take-over-ignores-other-logs`, `twin-is-registered`.

## Before release 0.3.0

**Only 94 of the 355 were planted,** among them 46 of the 119 that were new or refitted since `2ccb67db`. They had six cores of a machine with a load average of over 100, for an hour. Nearly all name a test of their own:
of the 180 that need the simulator's own build only three ran, and none that needs real processes. One that fell to the scripts took 20 minutes.

92 were caught. Two got through, since each took away only one of two guards:

| Bug | |
|---|---|
| `abandoned-admin-request-goes-in` | The request went in, but a connection that has hung up is abandoned at the end of that turn, before any read index can come. `hang_ups::an_admin_request_before_them_is_dropped` now tests the first guard alone. |
| `lone-voter-ignores-its-memo` | The memo also names the last decision, to which the voter bears witness against its own log. That alone keeps it waiting. The patch now leaves the later voters out of the memo, which both guards read. |

**A patch that applies need not be the bug.** A hunk that only adds lines has nothing to match, so it goes in by its line number, wherever the code has moved. Of nine such patches, six had come to lie in the wrong place.
All nine now replace a line, and a test demands that of every hunk. `cargo xtask plant --compile` then type-checked all but one in 20 minutes, and found three that no longer compiled. They were mended by reading.
Of all the mended ones only `excuse-suits-any-absence` was planted again, and it was caught.

Two changes make a whole run cheaper. The simulator stops at its first catch, and tries 200 seeds before it builds the scripts. `--tested` leaves out the runs without a bug, which CI has made.

Eight more were planted later, and all were caught: the two above, three new ones of [objects that are set aside](objects-set-aside.md), and three of the mended ones, which are `dead-heir-keeps-the-address`, `fence-names-no-heir` and `client-list-is-not-passed-on`.
**The other mended ones have still not been planted again,** for want of processor time.

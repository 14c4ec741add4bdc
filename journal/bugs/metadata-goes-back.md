# metadata-goes-back

**Status:** fixed. **Kind:** A.

**The fix.** Voters that were put back from snapshots outvoted one that was over 3 s late. [Now every voter must agree](../absent-voters.md), or be said to be gone. `old_voters_wait_for_a_fifth_that_returns_much_later` and the case `four-snapshots-wait-for-the-fifth` hold. What remains when [every voter goes back](../absent-voters.md#what-no-rule-can-do) is a limit. The rest of this page is from before, and its proof assumed that no operator may be waited for.

**Found by:** the survey of `a6a1108`, among the limits that the documents admitted.

Restarted voters count towards a majority plus one, which allows for one old disk. If more have forgotten, the metadata can go back or split, and settings, users and ACLs with it.

**The attempt that failed** was to count restarted voters only if every voter agrees. One dead machine then left a cluster without a controller after every blackout, until a take-over. Three scripts
and a test of the quorum found none within 15 s, for [the reason that holds for partitions](two-old-disks-outvote.md). Nor would it help [if every voter is old](rollback-unseen.md).

**What was done:**

- [Damage is remembered](lone-voter-passes-damage.md), so any number of damaged voters count as one, as empty ones do. Only disks that were restored from a copy are left.
- [Several empty voters ask every broker](old-voters-come-back.md).
- For 3 s after its start, a voter does not win on the word of restarted voters while another is missing. Before, four old disks could win before a fifth that started with them had spoken.
  `old_voters_give_the_fifth_the_time_to_start` in `crates/quorum/tests/cluster/own_word.rs` fails with the planted bug `restarted-voters-do-not-wait`. After a blackout that a voter does not survive, the controller comes up to 3 s later.
- Each run counts its producer ids from a random place, so a registration that is given out twice is unlikely to repeat one. Two runs that give out a thousand each collide once in a million times, by arithmetic.
  `a_registration_that_is_given_out_twice_repeats_no_producer_id` fails with the planted bug `producer-ids-count-from-zero`.
- **A log that was copied knows it.** Each step records when its file was made, which no copy keeps on Linux. Until it has registered, a voter on a copy shares the one place that an election has for a blank voter, unless every voter agrees.
  So voters that were restored by `cp`, `tar` or `rsync` wait for the missing one however long that takes, or for `--take-over`. `voters_whose_files_were_restored_wait_for_a_fifth_that_returns_much_later` fails with the planted bug
  `copied-log-passes-for-its-original`. The case `restored-voters-outvote` lost 100 of 100 records before, and holds. The cost: if several folders are moved at once, every voter must return. It needs a file system that keeps times of birth.

## Witnesses

That left out everybody else who remembers. Now each broker says, whenever it calls, which is the newest entry that it has known to be committed (`crates/quorum/src/member/witness.rs`). A broker without a vote
writes that beside its identity, a second after the decision. A voter has it in its log, and its machine in the [memo](../heirs.md).

- **Restarted voters do not elect a log that ends before such an entry while a voter is missing.** The status names the witness, and offers `--take-over`. In a cluster with more brokers than voters, any one of those that is back in time saves the decisions.
- **A log that lacks what its memo names counts as a copy.** So files that were overwritten in place are known, until a reboot.
- **A leader that lacks such an entry raises the loss alarm,** however late the witness comes. If every voter agrees, nobody is left to wait for, so they elect and raise it. A leader that was merely deposed proposes it too, but cannot commit it.
- **A voter does not follow a leader whose log contradicts what it knows to be committed,** and takes no snapshot from an earlier term. Before, a late voter with a later term won the next election, and the others either hung or mixed the two histories.
  Now the many go on, and the late one keeps its log and says why it waits.
- **A run's first ballot that needs suspects skips up to 1,000 terms, at random.** The test of the last rule showed the need. Voters that are restored from a cold backup begin the very term with which the lost history began, so both
  had different entries at equal positions, and Raft took them for the same. That now happens once in a thousand times.

The tests are in `crates/quorum/tests/cluster/witnesses.rs`, and the script `a_setting_that_every_voter_has_forgotten_raises_an_alarm` has whole brokers. Each of the planted bugs `witnesses-are-not-heard`, `lost-decisions-raise-no-alarm`,
`other-history-is-followed` and `old-voters-begin-the-same-term` was seen to fail some of the first.
On real processes, the cases `overwritten-voters-outvote` and `old-voters-ignore-a-witness` each lost 100 of 100 records before, and hold. With a reboot and no sixth broker, the same story still loses them all.

**The cost.** A broker without a vote replaces its identity file, with two syncs, at most once a second while there are decisions. Terms leap after a blackout. The identity, the memo and three messages have a new field at their ends, which older brokers skip.

**Its limits.** A witness does not know the decisions of its last second, and nor does a memo. The alarm needs the witness's call to reach a leader that still has that index in memory, which is about 1,000 entries.
Unlike a take-over, it skips no indexes, and leader epochs only [by chance](two-histories-one-epoch.md). So a witness of the lost history that stays down, and returns just during a later blackout that a voter does not survive, makes that election wait for `--take-over`. A broker without a vote that ran all along on the lost history serves by it until it is restarted or is sent a snapshot.

**What an independent check found by reading.** Each test named here is in `witnesses.rs`, and was seen to fail without its fix.

- **A candidate could miss the only witness,** which calls voters at random, and win with the votes of those that had heard it. Now a restarted voter whose log ends before such an entry names the witness and the index in every Raft message,
  so no vote comes without that word. It stops once it is trusted or its log reaches that far, as after a take-over, and such hearsay raises no alarm.
  The test is `old_voters_tell_a_candidate_of_a_witness_that_it_has_not_heard`.
- **A memo outlived the history that it named.** A voter of an abandoned history that was wiped, and joined again without a vote, raised the alarm anew after each restart, since only a write of the log replaced its memo. Now the job that writes its word
  beside the identity corrects a memo that names more. Preferring the later term was tried, and failed the test, since the abandoned history may have it. A broker that restarts within a second of registering still repeats the alarm.
  The test is `a_machine_forgets_a_lost_history_once_its_broker_has_joined_the_other_without_a_vote`.
- **The witness's write could demote or stop a broker without a vote,** if its metadata disk hung or failed. Now the failure of a job that changes nothing else is a warning, after which the next decision tries again.
  The old identity or the new one stays whole, since a draft is renamed only once it is synced. The cost is that such a witness may remember less after a restart. The test is `a_witness_that_cannot_write_its_word_down_goes_on_and_its_folder_stays_sound`.
  We also tried to count no stall for such a job. Seeds 97007666, 97011913, 97014308 and 97019306 at `7c0a39f4` then kept a leader whose disk hung, against the fourth promise, so that was undone and its test now demands the stall.
  A hung metadata disk therefore demotes a broker without a vote too.

**No fix is possible for the rest.** Let the power fail at some moment, and neither the fifth voter nor any other broker return. Or let the cluster decide something more, and four machines then be put back, block for block, to that moment.
The four have the same disks, no memory and the same silence in both. They must come back by themselves in the first, and must not in the second.
The first has only faults that promise 1 names, a power cut and the crash of a minority, and without a controller no record can be read after it. So waiting would not merely cost time: it breaks that promise as well as P3 and P23.
The attempt was repeated after `d6bdc8e`, by letting restarted voters wait for ever for a missing one. The expected failure then no longer failed, but `a_tail_that_only_a_dead_controller_held_blocks_no_election_after_a_blackout` and
`voters_whose_files_were_all_copied_go_on_together_and_are_then_doubted_no_more` did.

An independent check restored all five voters after three blackouts, with the other brokers restarted beside them or 20 s late, and got the alarm each time. With the others still running, they handed the lost entries back. It found no break, and mixed clusters of this build and the last held on real processes.

An independent check read the voters' passing on of a witness's word, the correction of memos, and the writes that only advise, and found no fault in them.

# stop-during-change-of-voters

**Status:** fixed. **Kind:** C.

**Found by:** the survey of `a6a1108`, in the simulator's seeds.

In seeds 7006366, 7311670 and 7316128 of `a6a1108`, one voter was down, another stopped cleanly while there were four, and no controller followed. There were three causes.

- The change was needless, and no change went on while a voter was stopping. [fresh-seeds](../fresh-seeds.md#faults-of-the-system) tells how those two were mended. Their scripts are
  `a_voter_that_returns_to_a_bare_majority_is_not_replaced_for_having_been_away` and `a_change_of_voters_is_finished_before_a_stopping_voter_exits`.
- Seeds 22001574 and 22011089 then failed, and had not been explained. Two of five voters lost power, and 50 to 300 ms later the controller unseated a third, which was draining. It had checked that the rest would be enough, but by answers
  up to 400 ms old. That left two of four. A voter that answers is now unseated only when enough of the rest have answered a round of heartbeats that was sent after it was chosen (`quorum/src/consensus/seating.rs`).
  `a_live_voter_is_not_unseated_on_the_last_answers_of_the_dead` failed without that. Both seeds pass when only this is changed.

**Cost.** Each such step takes one more round trip.

A crash in the milliseconds of a change still left no controller, since four voters can have no anchors. [Heirs](../heirs.md) need none. `verified_restarts::a_crash_at_any_moment_of_a_change_of_voters_is_survived` fails with the planted bug `heirs-do-not-count`. If the machine restarts too, [the wait remains](reboot-beside-silent-voter.md).

The first of the two scripts then failed again. The voters were chosen anew only when the controller could propose, and the quorum proposes its own steps back to back. They are now chosen after every commit, as was meant.
No change begins, either, in the 400 ms after a voter has returned and before it has registered.

An independent run of seed 560 found a fault in the first form of heirs: one was no longer counted once the entry that unseats it was in the log, though that entry needed it. The test above now removes the heir too.

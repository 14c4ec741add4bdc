# stop-during-change-of-voters

**Status:** partly fixed. **Kind:** C.

**What is left:** A voter that crashes in the milliseconds of a change of voters, while another is down, can leave no controller until one of them returns. Nothing is lost. Do not restart brokers while the voters change. `open_bugs::anchors_window` shows the same wait without a change of voters.

In seeds 7006366, 7311670 and 7316128 of `a6a1108`, one voter was down, another stopped cleanly while there were four, and no controller followed. There were three causes.

- The change was needless, and no change went on while a voter was stopping. [fresh-seeds](fresh-seeds.md#faults-of-the-system) tells how those two were mended. Their scripts are
  `a_voter_that_returns_to_a_bare_majority_is_not_replaced_for_having_been_away` and `a_change_of_voters_is_finished_before_a_stopping_voter_exits`.
- Seeds 22001574 and 22011089 then failed, and had not been explained. Two of five voters lost power, and 50 to 300 ms later the controller unseated a third, which was draining. It had checked that the rest would be enough, but by answers
  up to 400 ms old. That left two of four. A voter that answers is now unseated only when enough of the rest have answered a round of heartbeats that was sent after it was chosen (`quorum/src/consensus/seating.rs`).
  `a_live_voter_is_not_unseated_on_the_last_answers_of_the_dead` failed without that. Both seeds pass when only this is changed.

**Cost.** Each such step takes one more round trip.

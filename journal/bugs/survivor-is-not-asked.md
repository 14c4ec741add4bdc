# survivor-is-not-asked

**Status:** fixed. **Kind:** A.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

This is also `take-over-forgets`. Two voters of five survived, and the one that was behind took over. A longer retention, or the deletion of a user, that the other held was dropped.

Peers gave it only what they had applied, and a restarted voter has not applied its last entry. A broker that is about to take over now asks every broker that it knows of for the rest of its log,
goes on from the furthest, and waits for as long as it is still pulling from that one (`crates/quorum/src/member/take_over.rs`). Refusing would have sent the operator to another machine for the same result.

`a_take_over_goes_on_from_the_furthest_log_that_answers` in `crates/quorum/tests/cluster/own_word.rs` fails with the planted bug `take-over-ignores-other-logs`.
The cost is two new kinds of message. A survivor that does not answer within the 3 s is taken to be lost.
An independent check on real processes stalled the better survivor for 2 s of them, and nothing was lost.

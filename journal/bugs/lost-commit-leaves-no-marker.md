# lost-commit-leaves-no-marker

**Status:** fixed. **Kind:** A.

**Found by:** the design of [the inquest](../inquests.md), as the rest of [given-up-transaction-state](given-up-transaction-state.md).

**How it showed.** If `__transaction_state` was forced to give up a commit before any partition had its marker, that transaction was aborted.

It was first listed as a limit: a producer that writes and dies leaves the same bytes as one whose commit is lost. That is true, but a broker need not choose.

**The fix.** [Such a transaction waits for an operator](inquest-decides-on-a-guess.md).

**The test.** `a_transaction_without_any_marker_is_in_doubt_whether_or_not_it_had_committed`.

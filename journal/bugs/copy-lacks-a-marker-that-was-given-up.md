# copy-lacks-a-marker-that-was-given-up

**Status:** open, no time. **Kind:** B.

**What is left:** If an operator gives up damaged records with `unclean.record.skip.enable`, and a transaction's marker is among them, a mirror or a backup that is made afterwards gives that transaction the outcome of its producer's next one, or aborts it. `shoal mirror verify` compares the committed records and so should show it, but nothing checks a backup. `mirrored::a_copy_keeps_the_outcome_of_a_transaction_whose_marker_was_given_up` shows it, and is expected to fail.

**Met:** in rare faults.

**Found by:** reading the code, when replicas were taught to keep such an outcome.

Replicas tell each other which transactions were aborted. A copy is made by Fetch, and learns that from the markers alone. The mirror cannot see that one is missing: it gets a gap, as compaction leaves them.

The source still knows the outcome, so it could serve a marker in the place of the one that was given up. That has not been built.

# demoted-while-moving

**Status:** fixed. **Kind:** C.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

With `min.insync.replicas=3`, writes stopped once a demoted follower's copy began to be rebuilt. The leader proposed that follower because it was needed. During a move the controller settled each
proposal, and dropped the follower again, every 25 ms.

The controller no longer drops anybody from the proposal of a leader that serves. Elsewhere it keeps a member that is demoted for work that no write waits for, if the topic's minimum needs it.
`moves::a_demoted_follower_that_the_topics_minimum_needs_stays_in_sync_while_it_is_replaced` shows it. It fails with the fix taken out. The case holds. The fix costs nothing.

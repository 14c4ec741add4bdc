# batch-outlasts-link

**Status:** fixed. **Kind:** C.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

A batch of 1 MB never arrived on a link of 1.5 Mbit/s, so the follower stayed out of sync. Only a whole frame counted as hearing from a peer. After 4 s the link was closed, and the batch began again.

Part of a frame now counts as hearing from its sender, and the receiver tells the sender four times a second that it is still arriving. That also covers many small batches in one frame. The simulator's capped links deliver such parts.
`moves::a_batch_that_takes_longer_on_a_link_than_a_link_may_be_silent_arrives` shows it. It fails with the fix taken out. The case holds.

The cost is that a leader whose frames only trickle no longer resigns. It is left to its peers' complaints, as any slow broker is.

# false-truncation

**Status:** fixed. **Kind:** B.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

A replica that was rebuilt from a compacted log said that epoch 0 ended at offset 1, not 100, and librdkafka reported a truncation. A gap between
two epochs is given to the later one. That is the safe guess between replicas, and the unsafe one for clients.

Each epoch now also records where its first batch lies, and clients are told that (`Log::first_batch_after`). Test:
`a_gap_between_two_epochs_may_have_been_the_earlier_ones`. The case fails without the fix, and holds with it. Cost: a field in the checkpoint. After a forced
election, a real cut that lies within such a gap is not reported to clients.

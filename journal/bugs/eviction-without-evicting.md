# eviction-without-evicting

**Status:** fixed. **Kind:** B.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

A rebuilt copy of a compacted log took the gaps in a producer's sequence for an eviction. A delayed old batch got UNKNOWN_SERVER_ERROR, and the status blamed eviction.

A skip no longer counts for good if the log was sent a gap there, and has itself neither evicted nor forgotten the producer. It still counts until five batches have
followed it: compaction spares a producer's last five, so only an eviction on another replica explains a later one. Test:
`a_gap_that_compaction_left_is_not_taken_for_an_eviction`. The case fails without the fix, and holds with it. It cost nothing.

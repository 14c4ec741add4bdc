# policy-change

**Status:** fixed. **Kind:** B.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

A replica was away while a tombstone was purged, and the topic was then switched from compact to delete. A loss alarm followed, because the check asked
whether the topic is compacted now.

It was fixed in a1e97be: a log remembers how far compaction has made it incomparable (`Log::comparable_from`). The case holds there. Test: the script
`a_leader_with_gaps_from_an_earlier_policy_is_not_taken_to_have_lost_records`.

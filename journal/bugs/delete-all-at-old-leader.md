# delete-all-at-old-leader

**Status:** fixed. **Kind:** B.

**Found by:** the survey of `a6a1108`, by reading.

This was seen by reading. A DeleteRecords of everything, sent to a replaced leader, deleted only up to that leader's old end, and reported
success. The cause and the fix are those of [stale-delete-records](stale-delete-records.md), whose script `namesakes::a_deposed_leader_does_not_judge_the_offset_of_a_deletion` asks for this too. That half
of the script was not seen to fail by itself.

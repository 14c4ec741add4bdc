# stale-delete-records

**Status:** fixed. **Kind:** B.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

A deposed leader judged the offset of a DeleteRecords by its own old high watermark, and said that an acknowledged offset was out of range.

The first fix had the handler confirm its leadership, as ListOffsets does. It was taken out again when every admin request came to wait for
an echo (`api/src/admin/gate.rs`), which proves as much: the image, and so the leadership, is current as of a moment after the request was
read. Without an echo, refusals too become REQUEST_TIMED_OUT.

`namesakes::a_deposed_leader_does_not_judge_the_offset_of_a_deletion` shows it. It failed when refusals were let through without an echo.
The cost is that of the gate.

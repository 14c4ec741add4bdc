# retention-starves-compaction

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of the core.

**How it showed.** A topic was both compacted and deleted by size, under steady writes. Its preferred leader was restarted and led again, and the older part of the partition could then not be read for the 70 s that it was watched. The status said Healthy.

**The cause.** That replica had to compact before it could serve those offsets. Every pass begins with the log's first segment, and was thrown away if one of its inputs had left the log. So no pass ended if it took longer than the time between two deletions.

**The fix.** Before and after each slice, the inputs that have been deleted from the log's front are taken out of the plan (`trim_plan` in `storage/src/log/cleaning.rs`). The pass goes on with the rest.

**The tests.** The store's `a_pass_goes_on_when_its_first_inputs_are_deleted` failed without the fix. The case has this name.

**The cost.** The first segment that such a pass makes may hold records from before the log's start, until retention or the next pass takes them.

**What this does not change.** A replica that must compact first can still be handed the leadership, and refuses those reads for the length of one pass. That was 21 s in the check's run without writes.

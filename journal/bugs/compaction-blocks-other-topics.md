# compaction-blocks-other-topics

**Status:** fixed. **Kind:** C, D.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

Compacting 1 MB of highly compressed records stopped another topic's writes for 20 s. A slice was measured in compressed bytes, here 32 GB once inflated, and segment writes queued behind it.

A slice now also ends with the batch that brings it to 8 MB of records (`storage/src/compaction.rs`). The test is `a_slice_ends_with_the_batch_that_has_inflated_enough`, which failed without that.
The case failed, and holds. Records that compress more than eightfold are read from disk more than once in a pass.

Gzip streams of empty blocks take time and yield nothing, so only the megabyte bounds them. Beside the compaction of 6 MB of those, another topic's longest wait was 1.4 s, in one run on a busy machine.

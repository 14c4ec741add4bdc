# lone-successor-never-compacts

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of the core, at `4cce615`.

**How it showed.** The follower of a compacted partition crashed after a pass, returned, and was vouched for. Within a second its leader died under writes. The follower then led alone, and refused every read from the start for the 60 s
that were watched. Nothing was lost.

**The cause.** It had [promised to compact](compacted-value-returns.md), and readers wait for that. A pass takes only segments that are wholly committed. The segment that it owed ended with writes that were not, and the high
watermark of a lone leader does not rise.

**The fix.** A leader whose readers wait for such a segment first copies it to two, which part at the high watermark (`Need::Split` in `storage/src/log/cleaning.rs`). The pass then takes the first, by the rules that it always had.

**The tests.** `compaction::a_promise_is_kept_although_its_segment_ends_with_batches_that_are_not_committed` was seen to fail without the fix. The case is `lone-successor-never-compacts`.

**The cost.** One more copy of one segment, only in that state, and a second or so before the pass.

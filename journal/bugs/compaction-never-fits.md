# compaction-never-fits

**Status:** open, no time. **Kind:** E.

**What is left:** A compacted partition that is larger than its disk's free room is rewritten without end, and keeps deleted values.

**Met:** in one fault.

**Test:** `compaction-never-fits`.

**Found by:** an independent check of 0.3.0.

- `compaction-never-fits`: A compacted topic of 150 MB in segments of 2 MB lies on a disk of 300 MB, and one key in a hundred is deleted. The control has 700 MB. On 0.3.0 it says: "with 118 MB free, a deleted value is served after 40 s, though max.compaction.lag.ms=5000; the broker has written 3904 MB meanwhile, and says Healthy."

- **Cause.** A pass swaps in its outputs only at its end. `finish_slice` in `storage/src/store/sweep.rs` gives it up when room runs out.
  The next sweep plans the same pass, with no pause.
- **Fix.** Swap in the segments that are done, free their inputs with a checkpoint, and go on. Until then, pause between tries, and say so in the status.
- **Elsewhere.** `has_noted_enough` bounds the scratch file only while keys are noted. What the checking stage spills has no bound.

No fix has been tried.

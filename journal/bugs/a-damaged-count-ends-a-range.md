# a-damaged-count-ends-a-range

**Status:** fixed. **Kind:** C.

**The bug.** A flipped bit in a batch's count of offsets could make it seem to end beyond the range that was being read. The read stopped before it, and reported the range as whole. So the scrub never found that damage.
By our reading, a transfer of that segment would also have left the rest of the range out of the new copy. We did not reproduce that.

**Found by:** four scripts of `damage.rs`, which flip byte 1,000 of a segment. It falls into that field under about one set of dice in eight. We first took it for the scripts' own luck, and guessed that the flip had hit a file that was already replaced.

**The cause.** A segment's seal covers a batch's first 21 bytes. The count lies behind them, and the scan acted on it before it had checked the batch.

**The fix.** A batch that begins within the range is verified before the scan stops at it. `a_batch_that_seems_to_end_later_than_it_does_is_found_and_repaired` flips exactly that bit.

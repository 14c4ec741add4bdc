# skip-never-fills

**Status:** fixed. **Kind:** C.

**Found by:** the first seeds that gave up a record of a compacted partition (`sim/src/chaos/holes.rs`), in one of 120.

**How it showed.** Offsets 88 until 95 were given up, and readers still stopped there. The leader copied the segment anew twice a second, for good.

**The cause.** Its damage ran until 99, since compaction had left a gap behind the bad batch, in which another copy still had records. Empty batches were written only if the skip covered the whole of the damage.

**The fix.** A mend steps over just the offsets that it was asked to (`storage/src/mend.rs`), and is patched from there.

**The test** is those seeds.

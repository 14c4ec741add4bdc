# bad-lz4-block-stops-consumers

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of 0.3.0.

**How it showed.** A batch whose LZ4 block ended in a match and one literal was acknowledged, and librdkafka could not get past it.

**The cause.** Only the frame was checked, and our decoder takes more than the reference decoder does.

**The fix.** `records/src/lz4.rs` walks each block, and refuses one that ends in fewer than five literals, or has a match in the last twelve bytes of a decoder's buffer.

**The tests.** The case `bad-lz4-block-stops-consumers`, which failed before.

**The cost.** One more pass over the tokens of each LZ4 block. It was not measured.

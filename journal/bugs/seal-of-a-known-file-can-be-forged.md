# seal-of-a-known-file-can-be-forged

**Status:** fixed. **Kind:** A.

**Found by:** the fix of [seal-can-be-forged](seal-can-be-forged.md), which left it.

**How it showed.** A batch that was hidden in a record was served once the header around it was damaged. The writer in the case reads a segment's name in the broker's folder. Brokers' logs name files too.

**The cause.** A writer could make a seal, and a search could not do without one. Take one file with a short batch and then a second, and another with one long batch whose last record ends in the second's very bytes, seal included. Once a bad block has taken all before those bytes, the two files are equal.
So no scan can serve the second batch in one and not in the other. To go by the damaged header's length helps only while that is left.

**The fix.** From cluster version 12, new segments have [keyed seals](../keyed-seals.md). Older ones are not searched.

**The tests.** The case and `seal-is-forged-behind-wider-damage`, which both fail on 0.4.0. `keyed-seal-can-be-forged`, and `a_batch_that_a_writer_has_sealed_is_not_found_in_an_older_segment`.

**The cost.** In an older segment, damage to more than one byte of a header takes about 64 KiB of sound batches with it, until a peer mends them.

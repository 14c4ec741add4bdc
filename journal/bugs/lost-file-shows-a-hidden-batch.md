# lost-file-shows-a-hidden-batch

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the fixes. 0.3.0 has it too.

**How it showed.** A record's value held a batch. One byte of the outer batch and both checkpoints were damaged. `shoal losses read` printed a record that nobody wrote to the topic, and did not say that it passed damage. P11, N23.

**The cause.** Past a bad batch it tried every byte, and believed any batch whose own checksum fitted (`storage/src/lost.rs`). Unlike [a broker's scan](seal-can-be-forged.md), it looked at no seal.

**The fix.** Behind damage it prints only batches whose [keyed seal](../keyed-seals.md#lost-files) fits. It counts the others, ends with 1, and prints them with `--unverified`.

**The tests.** The case, `lost-file-of-the-last-release-shows-a-hidden-batch`, and `behind_damage_in_a_lost_file_only_a_keyed_seal_verifies_a_batch`.

**The cost.** Real records behind damage in an older segment, a broken frame or a checkpoint need the flag.

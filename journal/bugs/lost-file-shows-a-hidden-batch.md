# lost-file-shows-a-hidden-batch

**Status:** open, no time. **Kind:** B.

**What is left:** If a record's value holds a Kafka batch, and the batch around it is damaged in a `.lost` file, `shoal losses read` prints the inner records as if they had been written. Look through its output before you write that again.

**Met:** in rare faults.

**Test:** `lost-file-shows-a-hidden-batch`.

**Found by:** an independent check of the fixes. 0.3.0 has it too.

**How it shows.** One byte of the outer batch and both checkpoints are damaged. The command prints a record that nobody wrote to the topic, and does not say that it passed damage. P11, N23.

**The cause.** Past a bad batch it tries every byte, and believes any batch whose own checksum fits (`storage/src/lost.rs`). Unlike [a broker's scan](seal-can-be-forged.md), it looks at no seal.

**Why it stays.** No fix was built. The short one, to demand the seal, would hide real records in what may be their last copy: those whose seal or base offset alone is damaged, and those of a renamed file, since a seal is made of the number in the name.
It is also made of the position, which an `.end.lost` file does not tell.

**A fix to try:** Put the first position in the name. Print a batch that follows damage, and has no seal that fits, only on request, and say how many there are.

# trimmed-standby-tells-a-wrong-end-of-the-sources-epoch

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.3.0.

On a promoted, tiered topic, the source's epoch had ended at 10 and was said to end at 110. A consumer that was ahead of the copy was thus not told.

`end_of_epoch` raised the answer to the local start. It now raises it only to the partition's start. The test is the case `trimmed-standby-tells-a-wrong-end-of-the-sources-epoch`.

# seal-can-be-forged

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.3.0. It read the journal and the code.

**How it showed.** A record held 16 batches, each sealed for another file number. One byte of the header around them was damaged, in a single copy with `unclean.record.skip.enable`. A fetch then got a forged batch. The sound batch behind the damaged one was given up too. P11.

**Cause.** Past a damaged header a scan tries every byte, and believes the first seal that fits. A seal is made of the header, its position and the file's number, and files were numbered from 1.

**Fix.** A folder's numbers leap once, to a random one, so a seal has 32 bits that a writer does not know. The format is the same: 0.3.0 takes any number below 2^62.
A record of 1 MB has room for about 14,000 guesses, so one such damage in 300,000 still finds a forged batch. [Older segments keep their numbers](seal-of-a-known-file-can-be-forged.md).

**Test.** The case.

**Cost.** Segments have ten digits in their names, and take up to 4 bytes more of a checkpoint.

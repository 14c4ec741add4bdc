# seal-can-be-forged

**Status:** open, no time. **Kind:** A.

**What is left:** A writer can hide a batch inside a record, which is served if the outer header is then damaged, and the sound batch behind it is given up.

**Met:** under attack.

**Test:** `seal-can-be-forged`.

**Found by:** an independent check of 0.3.0. It read the journal and the code.

**Cause:** A writer can put a sealed batch inside a record. It is served if that batch's header is then damaged. P11.

**A fix to try:** Key the seal by a random number of the folder.

**How it showed.** A record held 16 batches, each sealed for another file number. One byte of the header around them was damaged, in a single copy with `unclean.record.skip.enable`. A fetch then got a forged batch. The sound batch behind the damaged one was given up too. Nothing forged is served if the seals are wrong.

# seal-can-be-forged

**Status:** open, not reproduced. **Kind:** D.

**What is left:** A writer can hide a batch inside a record, which is served if the outer header is then damaged.

**Met:** under attack.

**Found by:** an independent check of 0.3.0. It read the journal and the code, and no test shows this yet.

**Cause:** A writer can put a sealed batch inside a record. It is served if that batch's header is then damaged. P11.

**A fix to try:** Key the seal by a random number of the folder.

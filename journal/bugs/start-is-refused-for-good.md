# start-is-refused-for-good

**Status:** open, not reproduced. **Kind:** C.

**What is left:** A torn last frame beside an unreadable block, or damage on a full disk, keeps a broker from starting.

**Met:** in rare faults.

**Found by:** an independent check of 0.3.0. It read the journal and the code, and no test shows this yet.

**Cause:** A torn last frame beside one unreadable unused block refuses every start. With damage on a full disk a broker waits, and frees no room itself.

**A fix to try:** Keep the file by renaming it, and start as another disk.

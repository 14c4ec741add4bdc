# innocent-connections-are-closed

**Status:** open, not reproduced. **Kind:** E.

**What is left:** After a fault, up to five innocent connections from a transactional producer's address are closed.

**Met:** in one fault.

**Found by:** an independent check of 0.3.0. It read the journal and the code, and no test shows this yet.

**Cause:** Up to five innocent connections are closed, which can end `kcat`. X11 is broken, and the entry says "fixed".

**A fix to try:** As C4.

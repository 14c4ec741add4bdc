# innocent-connections-are-closed

**Status:** open, no time. **Kind:** E.

**Feature:** transactions. **Title:** Other connections from a transactional producer's address are closed after a fault.

**What is left:** After a fault, up to five innocent connections from a transactional producer's address are closed.

**Met:** in one fault.

**Test:** `innocent-connections-are-closed`.

**Found by:** an independent check of 0.3.0. It read the journal and the code.

**Cause:** Up to five innocent connections are closed, which can end `kcat`. X11 is broken, and the entry says "fixed".

**A fix to try:** Hang up only once the producer has asked some broker for its coordinator, as is done [after its time-out](needless-hang-ups.md). That broker would have to repeat its message, since one that is lost would leave the producer hanging for good.

**How it showed.** A producer with kcat's library left amid a transaction, and the only broker restarted. A `kcat` that then waited 4 s for its input ended with 1. It goes on if the producer names another library.

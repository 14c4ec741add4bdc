# overdue-write-blames-replicas

**Status:** open, no time. **Kind:** B.

**What is left:** Twice a write that had waited for 2.8 s was refused with NOT_ENOUGH_REPLICAS_AFTER_APPEND, while the metadata showed two replicas in sync. Clients retry that error as they do a time-out, and nothing was lost. No test is marked for it.

**Found by:** an independent check of the promises, in the audit's seed 920612 at `5be5a9b`. It had seen the same once at `d6bdc8e`.

**How it showed.** The audit demands that an overdue write is told of a time-out unless its partition lacks replicas. One such write of 23 was not. The cause has not been looked for.

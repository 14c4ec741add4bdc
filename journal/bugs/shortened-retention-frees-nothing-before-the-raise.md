# shortened-retention-frees-nothing-before-the-raise

**Status:** open, no time. **Kind:** C.

**Feature:** transactions. **Title:** Before version 13, a shortened retention frees no full disk behind a transaction.

**What is left:** Until the cluster's version is raised to 13, a retention that is shortened on full disks waits for an open transaction, at most until that times out. The status still advises it.

**Met:** in overload.

**Test:** `shortened-retention-frees-nothing-before-the-raise`.

**Found by:** an independent check of the fixes to transactions and the store.

**How it showed.** The brokers of 0.5.0 were replaced, and the version stayed at 12. The disks filled behind a transaction with a time-out of 15 minutes. After `retention.ms=1000` no write was taken in 60 s, in six runs of seven. Release 0.5.0 frees the room, and so does version 13.

**The cause.** `handle_retention` no longer stops sparing open transactions, and `About::Obstructs`, which takes its place, is sent only from version 13 on.

**A fix to try.** Below 13, have the leader abort the transaction as `shoal transaction abort` does, or name that command in the status.

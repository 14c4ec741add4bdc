# shortened-retention-frees-nothing-before-the-raise

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of the fixes to transactions and the store.

**How it showed.** The brokers of 0.5.0 were replaced, and the version stayed at 12. The disks filled behind a transaction with a time-out of 15 minutes. After `retention.ms=1000` no write was taken in 60 s, in six runs of seven. Release 0.5.0 frees the room, and so does version 13.

**The cause.** A shortened retention no longer passes open transactions, and `About::Obstructs`, which takes the place of that, could be sent only from version 13 on.

**The fix.** Until then the leader says the same in bytes that 0.5.0 can read (`About::obstructs`). The abort that follows is stored as any other.

**What lost,** on reading. An empty transactional id as that sign, since a client can put one in a write. And an abort by the leader alone, which the coordinator would not know of.

**The tests.** The case, and `a_shortened_retention_frees_full_disks_before_the_raise_too`.

**The cost.** A coordinator that still runs 0.5.0 ignores the question. Amid a rolling upgrade the room may so wait for the time-out, or for `shoal transaction abort`.

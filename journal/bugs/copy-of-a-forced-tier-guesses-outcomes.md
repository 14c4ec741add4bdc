# copy-of-a-forced-tier-guesses-outcomes

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.3.0. It read the journal and the code.

**How it showed.** A committed record was in the store, and its marker only on the lost disks. The source still served it, and a mirror or a restored backup aborted it.

**The cause.** `Shortfall::make_up` goes on right behind the last object. The source still hides aborted records by that object's index, but a copy derives outcomes from markers. It has no offset for one of its own there.

**The fix.** From cluster version 12, the metadata has the transactions that are open at a tier's end, with their outcomes (`tier/src/leading/unmarked.rs`). There are usually none. A leader whose log ends there appends their markers before any write.

**What was weighed.** An independent check of 0.4.0 proposed to name them in each object's index. A new leader would then have to read the store before it takes a write, and it cannot tell a log that was made up from one that is only trimmed. Every
failover of an idle tiered partition would have waited for the store. A placeholder of many offsets, for a copy to fill, would have made offsets sparse in topics without any transaction.

**Older tiers.** No object is read again. The first upload at version 12 takes every producer that has a later marker in the log, since a marker for a producer with nothing open ends nothing. A log remembers the last 256 of those.
A partition that lost its disks before that upload has no such markers. Its backup still asks a reader of committed records for the outcomes, as in 0.4.0. Its mirror cannot, and at first still ended with 0, as an independent check found.
The mirror now notes a flaw if a transaction is open in the copy, has ended at the source, and has no marker there (`mirror/src/verify/markers.rs`). So `--once` and both promotions refuse, and name the backup as the way to move it.

**The tests.** The case and `mirror-refuses-a-tier-that-has-lost-a-marker` failed before, and `backup-of-a-forced-tier-guesses-outcomes` before 0.4.0. `next-commit-revives-an-abort-of-a-forced-tier` held even without the fix.

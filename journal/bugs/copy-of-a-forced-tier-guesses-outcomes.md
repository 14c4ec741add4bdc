# copy-of-a-forced-tier-guesses-outcomes

**Status:** open, no time. **Kind:** B.

**What is left:** After a tiered partition has lost every disk, a mirror may give its last transactions wrong outcomes. So may a backup, if their producers write to it again.

**Met:** in rare faults.

**Test:** `copy-of-a-forced-tier-guesses-outcomes`.

**Found by:** an independent check of 0.3.0. It read the journal and the code.

**How it showed.** A committed record was in the store, and its marker only on the lost disks. The source still served it, and a restored backup aborted it.

**The cause.** `Shortfall::make_up` goes on right behind the last object. The source still hides aborted records by that object's index, but a copy derives outcomes from markers. It has no offset for one of its own there.

**What was fixed.** If a transaction is open in a backup and stable at the source, the backup reads its last batch as a reader of committed records. If that is served, the restore adds a commit marker.
`backup-of-a-forced-tier-guesses-outcomes` failed before. A mirror cannot do so, since its copy must end where the source does. And a producer's next marker still ends both of its transactions.

**A fix to try:** let each object's index name the transactions that are open at its end, with their outcomes, and have the leader append those markers before it takes a write. A copy that only stopped there would fail every later backup. Another way needs no new bytes in objects: the leader leaves a placeholder of many offsets there, and a copy fills it with the outcomes that the source tells a reader of committed records. Neither has been built.

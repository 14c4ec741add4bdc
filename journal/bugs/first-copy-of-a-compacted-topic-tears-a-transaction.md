# first-copy-of-a-compacted-topic-tears-a-transaction

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the fixes.

**How it showed.** A new mirror could not read a compacted partition for some seconds, and then another. The site was lost. The forced promotion ended with 0, though 412 transactions were there in part, and four keys had no record.

**The cause.** The source had compacted a committed record away. Its successor was held in the mirror's memory behind a later marker, while the older transaction's markers were written.
The note on gaps was only about missed tombstones, so it left out a copy's first piece. By the code, a running standby had the same window: its note could go once the piece with the gap was written, though the successor lay in a later one.

**The fix.** Before any piece with a gap of compaction counts as read, the target notes a doubt of its own. That passes once the copy has all that the source had at a later moment, with its markers.
Until then a forced promotion names the topic, and ends with 1, as it does [amid any backlog](forced-promotion-serves-half-a-transaction.md). The transactions are still in part then, and before cluster version 11 nothing is noted. That entry keeps both open.

**The tests.** The case of this name, which failed before. `doubt-of-a-compacted-gap-passes-in-one-run` and `doubt-of-a-compacted-gap-passes-at-a-standby` show that the doubt passes. No case aims at the running standby's window.

**The cost.** After a gap, `mirror --once` and a promotion catch up a second time. While the doubt stands, a backup of the standby counts as flawed, and a forced promotion ends with 1 even if nothing is lacking.

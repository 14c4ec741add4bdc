# replaced-copy-serves-an-aborted-record

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the fixes.

**How it showed.** One copy of a compacted topic had purged an aborted transaction. A leader was forced whose old disk still had it. The copy returned, took the leader's batches, and later led. It served the aborted value, and compacted the committed one away.

**The cause.** A log forgets an aborted transaction when it purges it. Replacing its segments brought the batches back, and not that knowledge.

**The fix.** A leader sends its knowledge of transactions at the start of each session with a follower that is not of its generation. That precedes every replacement, and is in the WAL before the checkpoint that saves one. The message is not new.

**The tests.** The case `replaced-copy-serves-an-aborted-record`, which failed before.

**The cost.** One more message to an outdated follower in each session.

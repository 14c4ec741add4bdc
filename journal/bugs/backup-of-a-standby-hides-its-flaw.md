# backup-of-a-standby-hides-its-flaw

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the fixes.

**How it showed.** A standby had noted a missed tombstone. Its backup ended with 0, and the restore brought the deleted key back. So did a mirror of that standby.

**The cause.** No copy read its source's notes.

**The fix.** A backup takes over what a forced promotion of its cluster would report, and then counts as not whole: it ends with 1, prunes nothing, and is restored only by name. A mirror notes the same at its target before it writes the topic's records. `--once` and both promotions report that, until the source has lost the note and the copy has caught up.

**The tests.** The case, and `standby-of-a-standby-hides-its-flaw`.

**The cost.** Such a backup first waits 45 s for the doubt to pass. A mirror of a standby reads that one's notes before each write.

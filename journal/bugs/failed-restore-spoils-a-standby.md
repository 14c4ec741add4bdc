# failed-restore-spoils-a-standby

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the first fixes after 0.3.0.

**How it showed.** A restore into a standby that was ahead of the backup failed, but had put back an old retention, a commit and a deleted user.

**The cause.** It took a mirror's topic for one that it had begun itself.

**The fix.** It refuses an unpromoted topic that names no backup, before any change.

**The tests.** The case of this name.

**The cost.** The topics of a restore that 0.3.0 left unfinished must be deleted first.

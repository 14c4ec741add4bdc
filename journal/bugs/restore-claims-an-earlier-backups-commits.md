# restore-claims-an-earlier-backups-commits

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the first fixes after 0.3.0.

**How it showed.** After one restore, that of an earlier backup with the same records ended with 0, and changed no commit.

**The cause.** Promoted topics were compared only by their bounds.

**The fix.** A topic that came from another backup is refused.

**The tests.** The case of this name.

# promote-keeps-a-commit-that-the-source-has-deleted

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the operator's tools, after the first fixes.

**How it showed.** A group was deleted at the source after a single copy. After the promotion it had its old commit, and got none of 100 records.

**The cause.** The promotion copied commits, and not their deletions.

**The fix.** It copies both.

**The tests.** The case.

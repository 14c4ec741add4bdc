# safe-commit-has-the-newest-ones-metadata

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the operator's tools, after the first fixes.

**How it showed.** A group was given offset 0 with the metadata that it had committed at 100.

**The cause.** Only the safe offset is kept.

**The fix.** A commit that is taken back has no metadata.

**The tests.** The case.

# last-releases-tool-promotes-past-the-safe-commit

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the operator's tools, after the first fixes.

**How it showed.** After `mirror promote --force` of 0.3.0, a group stayed at 100 without any of its output.

**The cause.** Only the new tool takes groups back.

**The fix.** Brokers go on giving a safe commit that has outlasted the promotion. A plain promotion replaces each of those.

**The tests.** The case.

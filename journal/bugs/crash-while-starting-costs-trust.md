# crash-while-starting-costs-trust

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of 0.3.0.

**How it showed.** In `crash-while-starting-costs-trust`, a broker that was killed while it started counted as rebooted, and its partition waited for the other copy.

**The cause.** The folder named the new run while the memo still named only the old one, and for a moment it named none.

**The fix.** The memo comes first and names both. One rename then changes the folder's name, and any run of the memo's line will do.

**The tests.** The case, and `sync_watermarks::a_run_that_dies_at_any_step_of_its_start_leaves_a_verified_restart`. The metadata's memo may have [a like window](voter-killed-amid-a-rewrite-is-a-suspect.md).

# why-refuses-for-a-partition-without-a-commit

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of the fixes after 0.3.0.

**How it showed.** In `why-refuses-for-a-partition-without-a-commit`, `group why` did not show where a group was stuck, since another partition of its member was offline. No release had this bug.

**The cause.** It demanded a lag of partitions without a commit too.

**The fix.** It names those, and goes on.

**The tests.** The case.

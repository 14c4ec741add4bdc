# audit-log-lacks-outcomes-and-denials-of-share-groups

**Status:** fixed. **Kind:** D.

**Found by:** an independent check of 0.5.0.

**How it showed.** A refused reset looked like a done one. It breaks N106.

**The cause.** `delete_once_logged` logs only the question, and `describe` uses `Rights::may`.

**The fix.** A reset or deletion of a share group's offsets logs its outcome, and so does a refused deletion of a group. ShareGroupDescribe demands its right, which logs the denial.

**The tests.** On real processes, `audit-log-lacks-outcomes-and-denials-of-share-groups`. The case failed without the fix.

**The cost.** One more line for each.

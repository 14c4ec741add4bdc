# audit-log-lacks-outcomes-and-denials-of-share-groups

**Status:** open, no time. **Kind:** D.

**Feature:** security. **Title:** The audit log has gaps for share groups.

**What is left:** The audit log lacks the outcome of a share group's reset, and a denied ShareGroupDescribe.

**Met:** in one fault.

**Test:** `audit-log-lacks-outcomes-and-denials-of-share-groups`.

**Found by:** an independent check of 0.5.0.

**How it showed.** A refused reset looked like a done one. It breaks N106.

**The cause,** by reading. `delete_once_logged` logs only the question, and `describe` uses `Rights::may`.

**A fix to try.** Log outcomes there, and let only `Rights` make authorization errors.

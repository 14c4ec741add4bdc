# planned-promotion-expires-what-a-group-has-yet-to-read

**Status:** open, no time. **Kind:** A.

**Feature:** mirroring. **Title:** A planned promotion expires unread records.

**What is left:** A planned promotion at once expires overdue records that Kafka still served from its open segment, even if a group has yet to read them.

**Met:** in one fault.

**Test:** `planned-promotion-expires-what-a-group-has-yet-to-read`.

**Found by:** an independent check of 0.5.0.

**How it showed.** The group had committed 10, and got 116 next. It breaks M2.

**The cause,** by reading. `promote_copies` restarts retention only for topics that the source was holding.

**A fix to try.** Do so wherever records are left.

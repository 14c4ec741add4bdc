# planned-promotion-expires-what-a-group-has-yet-to-read

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.5.0.

**How it showed.** A planned promotion at once expires overdue records that Kafka still served from its open segment, even if a group has yet to read them. The group had committed 10, and got 116 next. It broke M2.

**The cause.** Retention began anew only in topics that the source held for a group, as a standby does. But Kafka too serves overdue records, until their whole segment is.

**The fix.** Both promotions let retention begin anew in every topic whose records can expire. To do so only where a group has a commit would still lose what a reader without one could have had.

**The tests.** `retention_begins_anew_wherever_records_could_expire_or_are_unread`, and the case.

**The cost.** After a promotion a topic may for once hold twice its retention, also where every group had caught up.

# last-delivery-follows-a-lost-lock

**Status:** open, no time. **Kind:** A.

**Feature:** consuming. **Title:** A last delivery can fail for a record whose lock its member has lost.

**What is left:** A share group's member may get a last delivery while it still works on a record whose lock has ended. If that record ends the member, the other is given up, after it has already failed four times. Kafka does the same. Give the group a topic for dead letters.

**Met:** in rare faults.

**Test:** `last_delivery_follows_a_lost_lock`.

**Found by:** a second reading of [the fix for records that a member holds](last-delivery-follows-another-bad-job.md).

**How it showed.** In the script a member never answers for a record, and is given a last delivery once that lock has run out. No stock client was seen to lose a record so.

**The cause.** A lock that runs out, or ends with its session or its leader, leaves the holdings that the coordinator knows.

**A fix to try.** Count a lapsed record as held until its session answers for it or ends. A member that never answers would then get no last delivery, so it must not be drained either.

It breaks S1.

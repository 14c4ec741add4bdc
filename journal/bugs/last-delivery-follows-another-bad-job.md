# last-delivery-follows-another-bad-job

**Status:** open, no time. **Kind:** A.

**Feature:** consuming. **Title:** A last delivery can fail for another record that its member holds.

**What is left:** A share group's member that fetches ahead, or reads from several leaders, may hold other records beside a last delivery. If one of those ends the member, that record is given up, after it has already failed four times. Kafka does the same. Give the group a topic for dead letters.

**Met:** in rare faults.

**Test:** `last_delivery_follows_another_bad_job`.

**Found by:** reading, while [bad-job-takes-its-neighbours-along](bad-job-takes-its-neighbours-along.md) was fixed.

**How it showed.** In the script a member holds nine records, and is given a last delivery. No stock client was seen to lose a record so. It takes a second bad record with fewer deliveries than the good one, or a member that stops at that moment.

**The cause.** A last delivery has a response to itself, its session gets nothing more, and its member no other last delivery. But what the member already holds, or gets from other leaders, is not looked at.

**A fix to try.** Have the coordinator tell all leaders to give the member nothing, and hand the record out once it holds nothing. One long job would then stop all of that member's work.

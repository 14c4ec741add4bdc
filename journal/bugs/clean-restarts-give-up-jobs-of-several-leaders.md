# clean-restarts-give-up-jobs-of-several-leaders

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the fixes to share groups.

**How it showed.** No broker failed, and no job was bad. In four runs 34 to 45 of 600 jobs were given up, and the lag was 0. With the six partitions on one leader, the case holds; one such run lost 3. Release 0.5.0 loses 500.
One job that made the worker panic took 1 or 2 good ones along, from other leaders, and none on one leader.
Kafka 4.4 does worse: it lost 77 and 85, and 31 on one leader. The jobs were out of deliveries, so S1 holds by its letter. It is what is left of [bad-job-takes-its-neighbours-along](bad-job-takes-its-neighbours-along.md), which the changelog calls fixed.

**The cause.** `most_together` and `Session::last_delivery` bound one leader's answers. A member has a session with each leader, and one poll joins their answers. So a last delivery lies behind other leaders' records,
and is released unseen when the member closes. The cases of that fix have one partition on one broker.

**The fix.** Records that are on their last three deliveries, and whose last one ended with its session or its lock, need their member's [claim](bad-job-takes-other-leaders-jobs-along.md) as last deliveries do. So they come from one partition at a time.
Claims for last deliveries alone still lost 17 of 600. See [the decision](../last-deliveries.md).

**The tests.** The case failed without the fix, and so did the script `what_members_have_twice_abandoned_comes_from_one_leader_at_a_time`.

**The cost.** After repeated restarts, a member works such records off one partition after another, and those partitions give it nothing newer meanwhile. One long job among them holds the others up, unless another member takes them. [A rest remains](last-delivery-follows-another-bad-job.md).

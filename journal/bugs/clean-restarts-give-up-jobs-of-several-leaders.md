# clean-restarts-give-up-jobs-of-several-leaders

**Status:** open, no time. **Kind:** A.

**Feature:** consuming. **Title:** Clean restarts of a worker that has several leaders give up jobs that it never began.

**What is left:** A worker of franz-go that ends cleanly after a few jobs still uses up the deliveries of good ones, if its partitions have several leaders. With six leaders and a restart after each 20 jobs, about 40 of 600 were given up unseen. Give the group a topic for dead letters, and raise `share.delivery.count.limit`.

**Met:** in one fault.

**Test:** `clean-restarts-give-up-jobs-of-several-leaders` is expected to fail.

**Found by:** an independent check of the fixes to share groups.

**How it showed.** No broker failed, and no job was bad. In four runs 34 to 45 of 600 jobs were given up, and the lag was 0. With the six partitions on one leader, the case holds; one such run lost 3. Release 0.5.0 loses 500.
One job that made the worker panic took 1 or 2 good ones along, from other leaders, and none on one leader.
Kafka 4.4 does worse: it lost 77 and 85, and 31 on one leader. The jobs were out of deliveries, so S1 holds by its letter. It is what is left of [bad-job-takes-its-neighbours-along](bad-job-takes-its-neighbours-along.md), which the changelog calls fixed.

**The cause.** `most_together` and `Session::last_delivery` bound one leader's answers. A member has a session with each leader, and one poll joins their answers. So a last delivery lies behind other leaders' records,
and is released unseen when the member closes. The cases of that fix have one partition on one broker.

# bad-job-takes-other-leaders-jobs-along

**Status:** fixed. **Kind:** A.

**Found by:** reading the fix of [bad-job-takes-its-neighbours-along](bad-job-takes-its-neighbours-along.md).

**How it showed.** A franz-go worker read three partitions at three leaders. One bad job took a good one of each other leader with it, in both runs.

**The cause.** Each leader sent its last delivery alone, but the client put the three responses into one poll.

**The fix.** A save names the members that hold a last delivery, or are about to. The coordinator grants each member one partition at a time, and the other leaders take their records back before those leave. It needs cluster version 13. See [the decision](../last-deliveries.md).

**The tests.** The case `bad-job-takes-other-leaders-jobs-along` and the script `a_member_holds_one_last_delivery_whichever_leaders_it_reads_from` failed without the fix.
Two earlier forms of the case held without it, since a worker that polls at once does the other leaders' jobs before the bad one arrives.

**The cost.** No round trip, since records wait for that save anyway. A member's last deliveries take turns across its leaders. If a leader vanishes, its grant lasts until a successor saves, or for one lock's time.
A new coordinator knows no grant until the next save. [A rest remains](last-delivery-follows-another-bad-job.md).

# last-delivery-follows-another-bad-job

**Status:** fixed. **Kind:** A.

**Found by:** reading, while [bad-job-takes-its-neighbours-along](bad-job-takes-its-neighbours-along.md) was fixed.

**How it showed.** In the script a member holds nine records, and is given a last delivery. If one of the nine ends the member, that record is given up. No stock client was seen to lose one so. Kafka does the same.

**The cause.** A last delivery had a response to itself, and its session got nothing more. But what the member already held, or got from other leaders, was not looked at.

**The fix.** From cluster version 13 each save tells the coordinator who holds what. It grants a last delivery only to a member that holds nothing, and then grants that member nothing else. See [the decision](../last-deliveries.md#nothing-beside-it).

**The tests.** `last_delivery_follows_another_bad_job`, and the other scripts of `testing/sim/tests/scripts/last_deliveries.rs`.

**The cost.** A busy member gets no new records until it or another holds nothing, for one lock's duration at most. A queue with bad jobs took up to 40% longer to drain. After a coordinator's move, last deliveries wait until every leader has spoken, which takes 10 s if one is idle.

**The rest.** [A record whose lock has run out](last-delivery-follows-a-lost-lock.md) no longer counts as held. We first took that for a limit, and a second reader showed that it is none.

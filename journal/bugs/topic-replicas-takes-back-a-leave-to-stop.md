# topic-replicas-takes-back-a-leave-to-stop

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of 0.5.0.

**How it showed.** In two racks, `topic replicas t 2` kept the broker in maintenance, whose stop then halted all six partitions. Two drains also left such a broker as one of two voters. It broke A2 and Q42.

**The cause.** `obstacles_to_absence` ran only when leave was given. A higher `min.insync.replicas`, a new topic and a new partition could do the same. The rule itself took a move's present count of replicas for its final one.

**The fix.** While any broker is in maintenance, the controller tries each such request on a copy of its draft, and refuses it if a partition has come to need that broker (`check_leaves_stand`, [why so](../operators-rules.md)).
It also keeps a set of voters that can spare those brokers, rather than take one that cannot.

**The tests.** The case, `no_later_request_takes_back_a_leave_to_stop` and `a_drain_leaves_no_broker_with_leave_as_one_of_two_voters`. The simulator checks every entry of the metadata (`check/maintenance.rs`), and its second operator moves replicas amid each maintenance. With the refusal taken out, that failed 6 of 200 seeds.

**The cost.** A topic that would need a broker in maintenance cannot be made until that ends. A drain may keep its vote for as long.

# healthy-while-nothing-commits

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.5.0, which compared the list of known issues with the journal and tried the commands.

**How it showed.** While the controller committed nothing, the other brokers' dashboards and metrics said Healthy, and their `/can-stop` said yes. It was the rest of [controller-that-commits-nothing-is-healthy](controller-that-commits-nothing-is-healthy.md).

**The cause.** Brokers learn from records, and the controller could commit none.

**The fix.** From cluster version 13 it tells every live broker twice a second, with the index at which it stands. That holds until the broker has a later entry or another controller, so it needs no timer. They then say Failing, and that they cannot stop.
They stay ready: they still serve their partitions, and a balancer that dropped them all would leave clients none.

**The test.** `no_broker_says_healthy_or_safe_to_stop_while_nothing_commits`.

**The cost.** None while decisions commit.

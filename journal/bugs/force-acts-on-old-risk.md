# force-acts-on-old-risk

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the operator's tools, at `d6bdc8e`.

**How it showed.** `shoal force-leader` said that only what a sound disk had forgotten was at risk. That broker crashed while the operator read this. The command then crowned a copy that was 100 records behind, with an alarm.
It also ended with an error, and left the later topics unforced, if all partitions of one topic had found a leader meanwhile.

**The cause.** The request named only the partitions, so the controller chose among whatever was up by then.

**The fix.** After the operator's answer the command asks again, leaves out each partition whose risk has changed, and then ends with an error. The request also names the brokers that were up when the risk was told, and the controller
refuses a partition if one of them with a copy of it is down. The cases `force-acts-on-old-risk` and `force-stops-halfway` failed before the fix, and hold with it.
`failover::no_leader_is_forced_once_a_copy_that_the_operator_counted_on_is_down` shows the controller's part, and needs the new field, so it could not be run without the fix.

**The cost.** The operator may have to run the command again. The request between brokers has one more field.

# healthy-while-no-write-is-taken

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.3.0.

**How it showed.** In `healthy-while-no-write-is-taken`, `shoal status` ended with 0 between two refused writes, 9 s into a cut. It also said Healthy while a take-over had left one voter.

**The cause.** The status went by the record, which tells of refused writes only once they have lasted.

**The fix.** A leader that refuses overdue writes says Failing in its own status at once. The command already asked each broker before it said Healthy, and now takes the worst current answer. Fewer than three voters, among three or more fit brokers, are Degraded.

**The tests.** The case, and `what_only_the_answering_broker_knows_takes_healthy_back`.

**The cost.** None in requests. Other brokers' dashboards and metrics still go by the record.

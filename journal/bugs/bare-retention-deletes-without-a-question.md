# bare-retention-deletes-without-a-question

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.4.0, which used it as a new user would.

**How it showed.** `shoal topic set trips retention.ms=7` was taken, and all 200 records were gone 15 s later.

**The fix.** The command asks about a retention that has no unit, if it is under 1,000, or if it would be whole hours as seconds and is not whole minutes as milliseconds (3600, 86400, 604800).
Without a terminal it refuses. A unit says that the value is meant, so there is no new flag. Brokers take any value from Kafka's tools, as Kafka does.

A bound of one minute was considered. It would question `retention.ms=1000`, which is the usual way to empty a topic, and still pass 604800.

**The tests.** The case of this name, and `only_a_bare_retention_that_nobody_means_is_a_slip`.

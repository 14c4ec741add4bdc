# first-transaction-stops-a-far-standby

**Status:** open, no time. **Kind:** B.

**Feature:** mirroring. **Title:** A far standby takes a round trip for each thing.

**What is left:** With a standby 40 ms from its mirror, a first wide transaction stops all copying for minutes. With thousands of groups, a moved group starves, and `verify` calls a sound copy different. Run the mirror next to the standby.

**Met:** in one fault.

**Test:** `first-transaction-stops-a-far-standby`, `moved-group-starves-between-slow-cuts`, `verify-fails-between-slow-cuts`.

**Found by:** an independent check of 0.5.0.

**How it showed.** A transaction in 1,000 partitions stopped it for 100 to 140 s. With 3,000 groups a cut took over 10 s. It breaks Q33, M2, M9.

**The cause,** by reading. `make_stage` takes three round trips for each partition, and `commit_under` does 16 groups at once.

**A fix to try.** Locate a stage once for each topic, cache coordinators, and pipeline commits.

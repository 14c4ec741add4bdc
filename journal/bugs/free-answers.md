# free-answers

**Status:** fixed. **Kind:** D, E.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

A user without rights sent 100 large OffsetFetch requests at once, and the controller answered nobody for 2 s. The answers were built later, all in one poll, and on nobody's account.

The case already held once such users were hung up on for large requests, but one right was enough to get past that ([reader-demotes](reader-demotes.md)). An answer about groups that need not wait is now built
as its request is handled, and so is timed with it. Of those that had to wait, one poll builds 4 MB, and the time of that poll is charged to their users (`api/src/groups/inquiries.rs`, `Scheduler::charge_for_answers`).
Small ones go first, and none is built for a client that has gone.

The tests are `large_answers_that_had_to_wait_are_built_one_a_poll_and_others_with_their_requests`, which failed without the bound, and `a_tenant_pays_for_large_answers_that_are_built_after_its_visits`.
A user who gets a large answer pays for whatever else that poll did. The simulator does not charge for polls.
An independent check noted that a poll which is long for other reasons, as in a failover, can so throttle an innocent user for up to four times its length, less 0.8 s.

# admin-answers-uncharged

**Status:** fixed. **Kind:** D, E.

**Found by:** the survey of `a6a1108`, by reading.

Found by reading: the answers to admin requests were built on nobody's account, as [those about groups](free-answers.md) were.

One that is refused outright is now answered as it is handled, and the time of a poll that builds a large one is charged to its user. Those that wait for the controller were already limited to 64 MiB.
The test is `a_large_admin_request_that_is_refused_outright_is_answered_as_it_is_handled`. No attack was run on real processes.

# given-up-change-undoes-a-later-one

**Status:** partly fixed. **Kind:** A.

**What is left:** A change of settings, rights or topics that its client has given up can still undo a later one, or delete a new topic of the same name, if the connection's close is lost or late, and the broker cannot tell that the request is old.
That takes a request that the client's own network delivers late, that lay behind another which was slow for any other reason than a wait for its echo, or that was given up within a second. After a change has timed out, look again a minute later. The case `late-change-undoes-a-later-one` is expected to fail.

**Found by:** an independent check of the promises, at `d6bdc8e`.

**How it showed.** A broker was unplugged for a few seconds just after a client had asked it to change a retention. The client gave up, and had another value confirmed elsewhere. When the cable was back, the first value replaced it.

**The cause.** The request waited for its echo, and the client's close was lost with the cable. Its [warrant](bug-abandoned-request.md) then bore the time of that late echo, and so passed for the later of the two.
The broker looks names up only then, so a deletion could likewise have met a new topic of the same name.

**The fix.** A warrant says how long its request was held, if that was a second or more. The controller refuses such a request if it has obeyed any other meanwhile, or took office meanwhile and so cannot know.
Only a creation and a preferred election, which take nothing away, are still judged by their subject alone. `operators::nor_does_one_that_is_held_at_a_broker_which_is_cut_off` was seen to fail without the fix,
and `warrants::a_request_that_was_held_at_its_broker_…` shows the controller's rule. The case failed before the fix.

**The cost.** Any other change that waits for a second through an election, or beside another change, gets REQUEST_TIMED_OUT and must be sent again. Shoal's own commands do that. The warrant has one more field.

**What an independent check of the fix found.** A second request on the same connection began its wait only when the first had left, and so was obeyed. With stock librdkafka that deleted a new topic, with its record.
Requests that lay unread behind a long wait now count as held since that began. The test is `gate::tests::a_request_that_lay_behind_a_held_one_was_held_as_long`, which needs the new argument and so could not be run without the fix.
The two cases of `cases/given_up.py` whose names begin with `second` failed without it.

A second check found that this refused a live client's changes for as long as its connection was never empty, and 19 of a batch of 20 that had been held together. The hold is now handed on for 2 s only,
and held requests count against each other only by their subjects. The cases are `raw-window-refused` and `batch-of-deletions-refused`. That last repair has had no independent check.
The same check deleted a new topic by a request that lay behind one which had passed the gate and waited for the controller. That is not fixed.

**Why the rest stays.** A request that arrives late, on a connection that looks open, differs in nothing from one that has just been sent. It could be made to [wait for its close](bug-abandoned-commit.md), as a doubted commit does, and a request could be dated from when its bytes were first seen. Neither was tried.
Without the margin of a second, a client's own last change could pass for a later one.

# given-up-change-undoes-a-later-one

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the promises, at `d6bdc8e`.

**How it showed.** A broker was unplugged for a few seconds just after a client had asked it to change a retention. The client gave up, and had another value confirmed elsewhere. When the cable was back, the first value replaced it.

**The cause.** The request waited for its echo, and the client's close was lost with the cable. Its [warrant](bug-abandoned-request.md) then bore the time of that late echo, and so passed for the later of the two.
The broker looks names up only then, so a deletion could likewise have met a new topic of the same name.

**The fix.** A warrant says how long its request was held, if that was a second or more. The controller refuses such a request if it has obeyed any other meanwhile, or took office meanwhile and so cannot know.
Only a creation and a preferred election, which take nothing away, are still judged by their subject alone. `operators::nor_does_one_that_is_held_at_a_broker_which_is_cut_off` was seen to fail without the fix,
and `warrants::a_request_that_was_held_at_its_broker_…` shows the controller's rule. The case failed before the fix.

**The cost.** Any other change that waits for a second through an election, or beside another change, gets REQUEST_TIMED_OUT and must be sent again. Shoal's own commands do that. The warrant has one more field.

**Its limit.** A client that gives up within a second, and whose close is lost, is still obeyed as one that waits. Without some such margin, a client's own last change could pass for a later one.

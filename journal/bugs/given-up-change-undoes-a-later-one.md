# given-up-change-undoes-a-later-one

**Status:** open, tried. **Kind:** A.

**Feature:** admin. **Title:** A change that has timed out can undo a later one.

**What is left:** A change that has timed out can still take effect and undo a later one, while its socket stays open, as at a proxy. One that destroys or grants can do so only if its client sends it without any handshake, and a proxy opens that connection late. Close an admin client after a time-out.

**Met:** in rare faults.

**Test:** `a_harmless_change_that_a_proxy_has_held_is_refused`.

**Two histories:** A client sends its change after another's, and waits. Or it sent it before and gave up, but its socket still acknowledges. The broker gets the same packets in both, and must obey in the first.

**Found by:** an independent check of the promises, at `d6bdc8e`.

**What is fixed.** A request whose socket has been closed undoes no later one, whether or not the close ever arrives: [it is fenced, and its client is probed](../late-requests.md).
The cases are `late-change-undoes-a-later-one`, `repeat-within-one-and-a-half-seconds`, `late-deletion-takes-a-new-topic` and `late-requests-without-a-close`.
Over an open socket, [what destroys or grants is refused](short-retention-is-held-behind-a-read.md) if its connection is older than the decision. Over a younger one it is obeyed, as the Rust test shows, and that is all that a broker sees of a proxy that connects late. To refuse all would fail two admin clients that take turns.
Any overtaken change is refused if its client [was out of reach](../late-requests.md#outages), as in `timed-out-long-retention-undoes-a-later-one`.

## The bug, and the fixes before that

**How it showed.** A broker was unplugged for a few seconds just after a client had asked it to change a retention. The client gave up, and had another value confirmed elsewhere. When the cable was back, the first value replaced it.

**The cause.** The request waited for its echo, and the client's close was lost with the cable. Its [warrant](abandoned-request.md) then bore the time of that late echo, and so passed for the later of the two.
The broker looks names up only then, so a deletion could likewise have met a new topic of the same name.

**The fix.** A warrant says how long its request was held, if that was a second or more. The controller refuses such a request if it has obeyed any other meanwhile, or took office meanwhile and so cannot know.
Only a creation and a preferred election, which take nothing away, are still judged by their subject alone. `operators::nor_does_one_that_is_held_at_a_broker_which_is_cut_off` was seen to fail without the fix,
and `warrants::a_request_that_was_held_at_its_broker_…` shows the controller's rule. The case failed before the fix.

**The cost.** Any other change that waits for a second through an election, or beside another change, gets REQUEST_TIMED_OUT and must be sent again. Shoal's own commands do that. The warrant has one more field.

**What an independent check of the fix found.** A second request on the same connection began its wait only when the first had left, and so was obeyed. With stock librdkafka that deleted a new topic, with its record.
Requests that lay unread behind a long wait now count as held since that began. The test is `gate::tests::a_request_that_lay_behind_a_held_one_was_held_as_long`, which needs the new argument and so could not be run without the fix.
The two cases of `cases/given_up.py` whose names begin with `second` failed without it.

A second check found that this refused a live client's changes for as long as its connection was never empty, and 19 of a batch of 20 that had been held together. The hold is now handed on for 2 s only,
and held requests count against each other only by their subjects. The cases are `raw-window-refused` and `batch-of-deletions-refused`. That repair brought two bugs of its own, [beside a held creation](given-up-deletion-beside-a-held-creation.md) and [behind a backlog](given-up-change-behind-a-backlog.md).
The second check also deleted a new topic by a request that lay behind one which had passed the gate and waited for the controller.

**The third fix** (`node/src/scheduler/presence.rs`) looks for a sign that the client is still there, and asks for the echo only after that.

- A change waits until the client's kernel has acknowledged the answers before it, unless that has been seen for an answer of the last 500 ms. A closed socket answers new data with a reset instead, and the change is dropped. It does [repeat an acknowledgement](closed-socket-repeats-its-acknowledgement.md) of what it took while it was open.
- A change that comes after a second of silence on its connection waits for 200 ms, and is dropped if the close comes, [as a doubted commit is](abandoned-commit.md).

Both waits count as held, so a long one is judged as above. We chose not to date a request from when its bytes were first seen. The controller would then refuse a live client whose own requests had kept it waiting for a second.

The cases `given-up-deletion-behind-a-forwarded-request`, `given-up-deletion-behind-a-long-poll` and `deletion-arrives-ahead-of-its-close` each lost a new topic's record on `4cce615`, and hold now.
The two tests `hang_ups::a_change_that_…` were seen to fail without the rules. The simulator's sockets acknowledge everything, so no seed tries the first rule.

**Its cost.** The first change on a connection that has been idle takes 200 ms longer, and so does a list of reassignments. A row of requests that were sent together waits twice a second for an acknowledgement, which takes a round trip and up to 40 ms.
A client that leaves so many answers unread that its kernel takes no more gets REQUEST_TIMED_OUT after 8 s.

**Why the rest stays.** A request that arrives late, on a connection that stays open, differs in nothing from one that has just been sent. A proxy acknowledges what its client never gets. A request with no answer before it has nothing to be acknowledged.
Without the margin of a second, a client's own last change could pass for a later one.

This was filed as a limit. An independent check of 0.3.0 showed that it can be fixed or narrowed, at the price of a wait, an error or a new format.

**What failed.** Commit 7e4a2c236 fenced every change by its connection's opening. With no fault, two admin clients that set a config in turn then failed 7 of 20 calls with librdkafka, and 10 of 20 with Sarama and franz-go.
Even one client by itself failed 9 of 20 with Sarama, and 6 of 20 with franz-go. Java and KafkaJS ask again, and saw no error. We undid it.

**A fix to try:** Fence so only for Java, once its older releases are known to ask again in every API.
